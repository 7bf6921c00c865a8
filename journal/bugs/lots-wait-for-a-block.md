# lots-wait-for-a-block: a limit order's lots are not opened until its swap is mined

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders.rs::a_sale_rests_as_lots_that_sell_apart_and_one_step_cancels_the_others`
- **Found by:** a model that tried limit orders on the demo

An opening was funded from settled outputs if those were enough, and so lacked the swap's change. The order's gate then refused it. The order went on after the next block, but not if its wallet was locked or shut by then.
The first tests had one coin, and the random test checks only the outcome. A lot is now funded from all that a trade may spend.
