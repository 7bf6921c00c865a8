# new-order-crosses-hidden-offer: a new limit order bids over an offer whose purchase was cancelled

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_new_order_takes_the_offer_whose_accepted_purchase_was_cancelled`
- **Found by:** a model that tried to break a fix

A fee spike held up a purchase. Its owner cancelled it and ordered anew. The new order took nothing and bid its limit, and a stranger kept 982,350 base units.

**Cause.** A node hides an offer that it has signed for, and the check for crossing leaves that out. Each new try hid it for longer.

**Fix.** The book remembers which purchase hides an offer, and shows the offer again once the wallet no longer expects to get it, unless providers name a rival.
A purchase that providers refuse for its fee hides nothing (`a_new_order_takes_the_offer_whose_purchase_providers_had_refused`). Nor does a further try (`an_order_that_waits_for_its_dropped_purchase_does_not_hide_the_offer_anew`).

Providers made the same mistake, and called such an offer taken for two blocks. Each now asks its full node about the offers that it has seen bought (`an_offer_is_back_in_the_book_as_soon_as_its_purchase_is_cancelled`).
An offer that its seller has cancelled stays hidden for the two blocks, even if a spike drops that cancellation.

**Cost.** While purchases are unmined, a provider asks its full node about up to 64 outputs a second. So it takes a second longer to notice for each 64 of them.
