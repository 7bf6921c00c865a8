# reserves-cannot-cancel-unmined-order: after fees rise, `cancel` refuses its own preview for an order with unmined lots

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::in_a_fee_spike_each_lot_that_no_coin_can_pay_for_is_cancelled_with_its_whole_reserve`
- **Found by:** a model that tested the market

The preview passed with the fees from eight lots' reserves, and the command then failed for lack of coin.

**Cause.** The preview named the highest rate that any reserve paid. Passed back, that rate was more than the later lots could pay.

**Fix.** The preview names the rate that was aimed at. Each part comes as near to it as it can, whether or not the request names it, so the request repeats the preview's plan.
