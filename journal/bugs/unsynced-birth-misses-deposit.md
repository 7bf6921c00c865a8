# unsynced-birth-misses-deposit: a wallet that was made while its node was unsynced missed a deposit that a deep fork mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_wallet_finds_a_deposit_that_a_deep_fork_mines_below_its_birth_before_its_first_sync`
- **Found by:** a model that tested the core

A node was unsynced at block H, and made a wallet. A fork of seven or more blocks mined its deposit at H − 6 or lower. The node then confirmed 0 coin, with no gap.

**Cause.** The wallet had only the height of its birth. At its first sync it could not see a fork, and went back a fixed six blocks.

**Fix.** It saves the hashes of some blocks of that chain, in the new record `MadeOn`, and its first sync goes back to the newest of them that is still on the chain.
A fork below the birth also lowers the block from which a provider that joins the roster searches. That part was found by reading, and has no test.

A wallet that an earlier release made, and that never synced, has no hashes and still goes back six blocks. A search from the genesis lost, since most wallets are made before a first sync and would have a gap wherever providers prune.
