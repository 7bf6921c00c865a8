# unbudgeted-fill-stays-open: a fill that a fork has removed stays open although its owner cancels it

- **State:** open
- **Test:** `crates/wallet/tests/trading/random_market.rs::an_owner_can_end_a_fill_that_the_fee_budget_cannot`
- **Found by:** the wallet's random tests, on fresh seeds

Three of 60 runs showed it once the test stopped excusing such fills. The quote's fee budget could not pay for a cancellation, the owner cancelled by hand as the history asked, and the fill still read `reorged`. Its taker could complete it, at the quoted price.
The cause is not traced, and it has not been shown on a real node. A random case that meets exactly this ends early.
