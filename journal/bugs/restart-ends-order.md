# restart-ends-order: a restart does not resume a market order

- **State:** not a bug
- **Test:** `crates/market/tests/market/trading/losers.rs::a_repeat_after_a_restart_adds_no_swap_to_an_order_that_has_lost`
- **Found by:** a model that made orders sign again

The wallet saves a market order's swaps, and not its limit. After a restart it sends the last swap, and signs no other if that loses.

A [limit order](../limit-orders.md#why-market-orders-still-stop) is saved, and does go on. Saving market orders too would break the released promise that a repeat of the key never adds a swap, even after a crash.

**Does it break a promise?** A market order lets its rest lapse, and starts no swap after 15 s, or 30 s of races. After a restart it is promised to cancel a stalled swap, not to replace it. Its item is true, and its lost race costs nothing.
Two other readers found no promise broken, and the test now requires what the manual says.

## Second reading

The argument holds. The manual of 0.5.0 says that a restart ends an order. Two fixes were weighed. To go on at a repeat of the key would add a swap, which that manual rules out.
To save the order and go on unasked is safe while its item is open, but helps only a node that is synced and unlocked again within the 30 s. So a fix is possible, and no promise needs it.
