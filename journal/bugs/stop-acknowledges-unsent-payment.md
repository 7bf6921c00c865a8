# stop-acknowledges-unsent-payment: a stopping node acknowledges a payment that it never sends

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::a_stop_names_an_item_that_providers_refuse_and_then_takes_no_order`
- **Found by:** a model that checked its record of clients' requests

A payment that raced `/v1/stop` got 200, reached no provider, and was not in `undelivered`.

**Cause.** The wallet still took orders after the stop had made its list.

**Fix.** The turn that makes the list also closes the wallet, which then refuses to sign with `stopping`. A market order that a stop refuses has that code too, where it had `wrong_state`.
