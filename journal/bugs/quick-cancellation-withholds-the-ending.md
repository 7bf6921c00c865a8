# quick-cancellation-withholds-the-ending: an offer that is cancelled before providers have its ending outlives its end

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::providers_get_the_ending_of_an_offer_that_is_cancelled_at_once`, `crates/provider/src/endings.rs::an_offers_ending_is_still_sent_beside_a_spare`
- **Found by:** a model that tried to break a fix

A seller makes an offer with an end, cancels it at once, and stops. The opening is mined, and the cancellation is too cheap for miners. A buyer who has the offer's text takes it 14 blocks after its end. It is not in the book. Release 0.5.0 does the same.

**Cause.** The wallet handed over no ending for an offer that was being cancelled. A provider also dropped an ending that came with its spare or after it, and still said that it had kept it.

**Fix.** The wallet hands the ending over until the cancellation is mined. A provider keeps both, in whichever order they come.
