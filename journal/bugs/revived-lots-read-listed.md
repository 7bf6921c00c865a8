# revived-lots-read-listed: after a one-block fork, a limit order does not list the lots that come back

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_makes_up_for_lots_that_a_fork_has_brought_back`
- **Found by:** a model that tested the market

A maker replaced an order's swap, and the order made new lots. A fork then mined the first swap and lots. The order read "listed 400 KST", and the book had none of it.

**Cause.** The wallet never lists an item that has read as ended, while the order's line counts such a lot as placed.

**Fix.** Those lots count as unplaced. A working order cancels each with a transaction that spends the coin of its line, which gives the line the lot's tokens back. It then trades and lists them as any unplaced amount, with all of the usual checks.
One transaction that ends the old lot and opens the new one would be cheaper, but it would belong to two items, and a restore would have a new shape to read.

**Cost.** Each such lot costs a cancellation and a second opening, within the order's `max_fee`.
