# revived-lots-read-listed: after a one-block fork, a limit order does not list the lots that come back

- **State:** open
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_makes_up_for_lots_that_a_fork_has_brought_back`
- **Found by:** a model that tested the market

A maker replaced an order's swap, and the order made new lots. A fork then mined the first swap and lots. The order read "listed 400 KST", and the book had none of it.

**Cause.** The wallet never lists an item that has read as ended, while the order's line counts such a lot as placed.

**Fix.** Only the report is fixed: those lots count as unplaced, and `paused` says why. The order still does not make up for them, so its owner must cancel it and order anew. Listing the lots again would break the promise that an ended item is never listed. The fix left to try is a new opening that spends both the old lot and the line's coin, and takes nothing more from the line.
