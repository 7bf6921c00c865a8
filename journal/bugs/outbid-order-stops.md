# outbid-order-stops: a market order that is outbid after its reply does not go on

- **State:** open
- **Test:** `crates/market/tests/market/trading/losers.rs::an_order_that_is_outbid_after_its_reply_takes_the_next_row`
- **Found by:** a model that made orders sign again

An order ends once most providers have accepted its swap. A rival with a higher fee, or one that went straight to a miner, can still take the row. The item then reads `conflicted`, and costs nothing.

A [limit order](../limit-orders.md#why-market-orders-still-stop) does go on. The released manual tells a market order's client to order again once the item reads `conflicted`, so such a client would buy twice if the order went on too.
