# limit-order-goes-on-after-failed-one: a limit order that repeated a failed purchase went on from that purchase's change

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_limit_order_ends_if_a_fork_mines_the_failed_purchase_that_it_repeats`
- **Found by:** a model that checked a record of clients' calls

An outbid purchase of 100 KST was ordered again as a limit order. A fork mined the first swap, and the limit order bought 100 more.

**Cause.** The order's line passed through any transaction of the wallet's, and so through the very swap that the order was to exclude. Its root could also be another input than the failed order's coin.

**Fix.** The line begins at the failed order's coin, and ends at any earlier trade on the same side that had failed. Counting that trade's tokens was the other way, but the promise is that the two orders are never both mined.
