# order-lists-rest-twice: a limit order listed more than it had left

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders.rs::an_order_that_has_made_up_for_a_swap_lists_only_its_rest_if_that_is_mined_after_all`
- **Found by:** a model that tried to lose money with limit orders

An order made up for a refused swap with a second quote, and the swap was then mined. Each quote was cut to what the line had left, but their sum was not, so the book and `resting` showed 40 KST where 20 were left.
The line kept it from trading them. This struck 18 of 600 random runs. A quote now gets only what the order's earlier quotes leave.
