# limit-preview-omits-fee-warning: a limit sale's preview gives no warning when its lots' fees pass the price

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_preview_weighs_the_fees_of_its_lots`
- **Found by:** a model that tested the market

A fee of 145% of the price had no warning.

**Cause.** Only the swaps were weighed.

**Fix.** The rest is weighed too.
