# done-order-goes-on: a limit order that had read `confirmed` went back to work

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_that_has_read_as_done_for_lack_of_a_coin_stays_so_if_that_comes_back`
- **Found by:** a model that tried to lose money with limit orders

A payment of all the wallet's coin ended the line of an order that had bought 100 of 400 KST. The order read as done. When the payment was cancelled, it set out to buy the other 300.
Only an order that had traded nothing was stopped for good. Now each is, once it reads as done with no line.
