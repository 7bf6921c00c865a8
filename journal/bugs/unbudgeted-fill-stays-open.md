# unbudgeted-fill-stays-open: a fill that a fork has removed stays open although its owner cancels it

- **State:** not a bug
- **Test:** `crates/wallet/tests/trading/random_market.rs::an_owner_can_end_a_fill_that_the_fee_budget_cannot`
- **Found by:** the wallet's random tests, on fresh seeds

Three of 60 runs showed it. The quote's fee budget could not pay for a cancellation, so the test cancelled by hand, and the fill stayed open.

The test was wrong. An offer rested on the fill, and the test did not agree to stop that offer, so the wallet refused with `changed`, as it should. The test dropped that error.
It now agrees to the preview, as the commands and the page do. The fill then ends, and the random test excuses no open fill.
