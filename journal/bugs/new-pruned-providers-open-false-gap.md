# new-pruned-providers-open-false-gap: New pruned providers give a wallet a lasting gap in blocks that it has searched

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::new_providers_that_are_pruned_leave_no_gap_in_blocks_that_were_whole`
- **Found by:** a model that tested the core

A wallet had searched every block. The roster then changed to two pruned providers, and its base-coin total stayed unknown.

**Cause.** New providers start at the wallet's first block, which lowered the seen height. Every block from there to their first one counted as lost.

**Fix.** A block that has been whole is never lost. The new providers count in `unheard_providers`.
