# order-cancel-refuses-after-paying: in a fee spike, an order's cancellation pays, reports a refusal, and leaves lots at the least rate

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::in_a_fee_spike_each_lot_that_no_coin_can_pay_for_is_cancelled_with_its_whole_reserve`
- **Found by:** a model that tested the market

With coin for only one lot's fee, the command sent four cancellations and then failed. Three of them paid 1 unit a virtual byte.

**Cause.** The preview funded every lot from the same coin. The lots that then failed fell back on the least rate, and their error was still returned.

**Fix.** Each lot is planned on what the earlier ones have left. One that no coin can pay for spends its whole reserve, and the preview says so. A refusal undoes everything.
