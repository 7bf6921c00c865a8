# order-is-half-cancelled: cancelling a limit order failed after it had begun

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_whose_lots_rest_on_a_replaced_swap_is_cancelled_whole`
- **Found by:** a model that tried to lose money with limit orders

The parts were cancelled with no `agreed.stops`. So if one cancellation would stop another lot, or an item that the preview had named, the call failed with "this would also stop items 6, 7, 8", and so did each repeat. The lots stayed signed.
This struck 17 of 600 random runs. The parts now inherit what was agreed, and a failure at one does not keep the others from being cancelled.
