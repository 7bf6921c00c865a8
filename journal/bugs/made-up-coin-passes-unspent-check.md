# made-up-coin-passes-unspent-check: no answer from the providers counted as "unspent"

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::nobody_signs_for_coins_that_no_provider_vouches_for`
- **Found by:** a model that reviewed the design

A full node fails `gettxout` for an index of 2^31 or more, so honest providers gave no answer, and the check took no denial for a yes.

The check now has three results, and only a yes leads to a signature or a hold. With no answer a taker passes the row over without hiding it, and a
maker says to wait. A provider denies such an index without asking its full node. The same check guards a taker, so a maker's invented coin no longer
costs it a cancellation or shows in `pending`.

The cost: nothing is traded while no provider answers within 3 s. The case passes, with its trigger and without.
