# old-opening-outlives-cancellation: if the first opening of a bumped and cancelled offer was mined, its text was valid while the wallet was locked

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::an_offer_that_was_bumped_and_cancelled_ends_whichever_opening_is_mined`
- **Found by:** a model that read the code

The cancellation spent the output of the likeliest opening only. One is now signed for each opening that can still be mined, paid from that opening's own change where it can be.
