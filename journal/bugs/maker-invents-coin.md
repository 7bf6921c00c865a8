# maker-invents-coin: a maker's invented coin made each taker pay for a cancellation

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::nobody_signs_for_coins_that_no_provider_vouches_for`
- **Found by:** a model that reviewed the design

This is the taker's side of [made-up-coin-passes-unspent-check](made-up-coin-passes-unspent-check.md), and has the same fix. With a lying provider's
help it is [N25](N25.md).
