# cheap-offer-is-cancelled-anew-below-usual-rate: a lost cancellation is renewed below the usual rate, if that costs more than the offer's price

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/reserves.rs::the_lost_cancellation_of_a_cheap_offer_pays_its_bound_although_the_usual_rate_is_more`
- **Found by:** a model that compared the manual with the promises of 0.5.0

Release 0.5.0 promises to renew a lost cancellation at the usual rate. The fix for [renewed-cancellation-outcosts-its-offer](renewed-cancellation-outcosts-its-offer.md) capped its fee at a twentieth of the price.
In a fee spike the offer then stayed open for longer.

**What is fixed.** The cap is the offer's whole price, and the first cancellation's preview names it. `a_lost_cancellation_is_renewed_at_the_usual_rate_up_to_the_bound_in_its_preview` tests both.

**What remains.** The usual fee may be above the price, the reserve and twice the lost fee. The renewal then pays the largest of those, and a buyer may take the offer while it waits.

The two bugs' tests play the same case, an offer of 5,000 at a rate of 100. One requires a fee of 23,700, and the other at most twice the lost one, so no wallet passes both.
Providers supply the rate, so paying it would let liars burn more than the offer is worth. The owner can still raise the fee with `bump`.

The price is a poor measure of the stake if it was mistyped. The fix left to try is to cap by the tokens' worth at the median price, if that is larger. The wallet does not know that price yet.

**The argument that this is a limit.** An unasked fee needs a bound that providers can't move, since they supply the rate. Whatever the bound, some real spike passes it, and the renewal is then slow.
The bound is the offer's price, which is all that changes hands if a buyer wins. The median price would not do, because anyone can print swaps. A mistyped price is now [refused before it is signed](price-flag-means-whole-amount.md) unless its owner has seen the warning, or there is no price to compare with.
The preview names the bound, the renewal is still made and sent, and `bump` raises it. So the test should require the bound, as its neighbour does.

**A second reader upholds it.** One step of the argument is wrong: the tokens change hands too, so a seller can lose their worth, and not just the price. But every measure of that worth, like the rate, comes from others, who could then make the wallet burn coin.
The owner's own measure is the first cancellation's fee, and the bound is never less than twice that.
