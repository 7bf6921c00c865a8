# big-coinbase-stops-search: one valid block with a large coinbase stopped a wallet and its restores for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/large_blocks.rs::a_large_coinbase_beside_many_deposits_stops_no_search_or_restore`
- **Found by:** models that tested the connectors and reviewed the design

Every proof in a reply carried its own copy of the coinbase, and the wallet gave up after 32 replies of 1 MB. So 800 deposits beside a coinbase of 47
KB could never be fetched.

A reply now has the coinbase once, and the wallet keeps and hashes it once. Only dropping the limit on replies would have let a miner cost a wallet
gigabytes. A reply also stops at 250 KB, or at the coinbase's size, so that a slow line gets it within a call's 20 s. The limit of 40 replies covers
the 9.2 MB that the fullest block's transactions and branches take.

One more limit could be passed. A full listing had to cover 17 blocks, and 17 blocks of outputs ground to match a wallet's prefixes make more than one
message holds. It now has to cover 12. That was found by arithmetic, and has no test.

The answer's encoding changes, with wire version 5. The case passes, with and without its trigger.
