# restart-ends-order: a restart does not resume a market order

- **State:** open
- **Test:** `crates/market/tests/market/trading/losers.rs::a_loser_takes_the_next_row_after_a_restart`
- **Found by:** a model that made orders sign again

The wallet saves a market order's swaps, and not its limit. After a restart it sends the last swap, and signs no other if that loses.

A [limit order](../limit-orders.md#why-market-orders-still-stop) is saved, and does go on. Saving market orders too would break the released promise that a repeat of the key never adds a swap, even after a crash.

**Does it break a promise?** A market order lets its rest lapse, and starts no swap after 15 s, or 30 s of races. After a restart it is promised to cancel a stalled swap, not to replace it. Its item is true, and its lost race costs nothing.
So no fix is planned, unless a second reader refutes this.
