# slow-heavier-branch-is-never-fetched: a node stays synced on a lighter fork, if the heavier one needs over 4,000 blocks to overtake it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/deep_forks.rs::one_provider_proves_a_branch_that_is_lighter_for_thousands_of_blocks`
- **Found by:** a model that tested the core

The node stayed at block 341 of the hard side of a split, and called both honest providers `unproven`.

**Cause.** The header sync gave up a lighter branch 2,016 blocks above the ledger, and each new try began at the fork.

**Fix.** The node [weighs](../presync.md) such a branch without keeping it, and fetches it once it has proved heavier.

**Cost.** The headers past the limit come twice. While they are weighed, their providers owe a header, as a liar would.
