# restart-ends-order: a restart does not resume an order

- **State:** open
- **Test:** `crates/market/tests/market/trading/losers.rs::a_loser_takes_the_next_row_after_a_restart`
- **Found by:** a model that made orders sign again

The wallet saves an order's swaps, and not its limit or its agreed terms. After a restart it sends the last swap, and signs no other if that loses. A repeat of the key gives the item and adds no swap.
A repeat does bring the terms, so it could go on with the lost swap's coins. The manual promises that it never does.
