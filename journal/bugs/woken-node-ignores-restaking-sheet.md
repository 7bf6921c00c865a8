# woken-node-ignores-restaking-sheet: a node that wakes just after a block pays a dearer maker

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_node_that_wakes_with_an_older_sheet_on_the_spent_stake_waits_for_the_newer_price`
- **Found by:** a model that tested the fix of [first-order-after-block-misses-quote](first-order-after-block-misses-quote.md)

A taker slept while a maker cut its price and a block spent that maker's stake. It woke and bought at once, before the maker had listed again, and paid another maker 50% more in 3 of 3 orders.

**Cause.** The node dropped a peer's sheet on a spent stake if its book had any listing on that stake. The book had the sheet from before the sleep, so the order weighed the old price and saw nothing to wait for.

**Fix.** The node keeps such a sheet if it outranks the one in the book. The same case now waits 1 s and pays the lower price in 3 of 3 orders.
