# cancellation-takes-revived-payments-coin: after two forks, a cancellation's fee takes a coin that other payments need

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::pending_counts_the_payments_on_top_of_one_that_has_beaten_its_cancellation_between_two_forks`
- **Found by:** the wallet's random tests, with seed 924000

A fork mined a cancelled payment, two more payments spent its change, and a second fork removed it. The cancellation of another item then took its coin for a fee, and so conflicted with those two payments. They left `pending`, though the mempool held them.

**Cause.** A cancellation with no free coin may take one whose spenders the wallet no longer sends. An ended payment is never sent again, but its children still are.

**Fix.** None of those spenders' descendants may be wanted either.

**Cost.** Such a cancellation waits for another coin.
