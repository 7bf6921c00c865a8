# outbid-order-stops: an order that is outbid after its reply does not go on

- **State:** open
- **Test:** `crates/market/tests/market/trading/losers.rs::an_order_that_is_outbid_after_its_reply_takes_the_next_row`
- **Found by:** a model that made orders sign again

An order ends once most providers have accepted its swap. A rival with a higher fee, or one that went straight to a miner, can still take the row. The item then reads `conflicted`, and costs nothing.
To go on, the order would have to be saved and given an end, since its limit may be minutes old and its client may have ordered anew.
