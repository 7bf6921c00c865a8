# outbid-order-stops: a market order that is outbid after its reply does not go on

- **State:** not a bug
- **Test:** `crates/market/tests/market/trading/losers.rs::an_order_that_is_outbid_after_its_reply_ends_for_free_and_signs_no_more`
- **Found by:** a model that made orders sign again

An order ends once most providers have accepted its swap. A rival with a higher fee, or one that went straight to a miner, can still take the row. The item then reads `conflicted`, and costs nothing.

A [limit order](../limit-orders.md#why-market-orders-still-stop) does go on. The released manual tells a market order's client to order again once the item reads `conflicted`, so such a client would buy twice if the order went on too.

**Does it break a promise?** An order signs for the next row after a lost race "for up to 30 s and 64 races", and the manual ends it once most providers have accepted its swaps. A later loss costs nothing, and the item says so.
Going on would break the promise that a repeat of the key names the same items and adds no swap. Two other readers found no promise broken, and the test now requires what the manual says.

## Second reading

No promise is broken. The manual of 0.5.0 ends the 30 s of races once providers accept the swaps, and says that only a limit order makes up for a later loss.

But a fix is possible until the next block. A swap that replaces one in an open item joins that item and spends its coins. The client would never read `conflicted`, and a repeat would name the same items.
The cost is that the reply's price could change afterwards, within the limit. Once a block has ended the item, the argument holds.
