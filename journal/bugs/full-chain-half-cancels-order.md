# full-chain-half-cancels-order: a limit order can't be cancelled before its block, and is left half cancelled

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::unmined_orders_are_cancelled_whole_though_their_chain_has_no_room_for_a_child_of_each_lot`
- **Found by:** a model that tested the market

With two unmined orders of eight lots, the second cancellation paid for one lot and was then refused. The other seven were sold.

**Cause.** Each lot got a child, which passed the full nodes' limit of 25 descendants. The preview ran no check, and the error came after signing.

**Fix.** A cancellation replaces an opening whose chain has no room for a child. The order's cancellation is saved whole or not at all, and its preview is the same run. [The design](../cancelling-orders.md) has the options.
