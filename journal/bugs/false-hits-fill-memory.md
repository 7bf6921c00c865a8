# false-hits-fill-memory: 1.8 MB of false hits took a gigabyte of memory

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::false_hits_take_a_bounded_amount_of_memory_while_the_node_catches_up`
- **Found by:** a model that tested the release, with a lying provider of its own

An unsynced node opened 64 made-up tables at once under each root, far above its chain, and kept a map for each hit. Now it begins no such table, and keeps hits in one sorted list.
Once a provider's tables hold 8 MB only the next of each root goes on, and a table with 20,000 hits is opened further only when they are proved, also in blocks that the search does not need. In the case the memory went from 49 to 51 MB.
Its root ends millions of blocks above the chain, and is now left alone, so [a copy](../attempts/false-hits-fill-memory.patch) signs eight lower ones. That takes 0.7.0 to 169 MB, and this build to 47.
