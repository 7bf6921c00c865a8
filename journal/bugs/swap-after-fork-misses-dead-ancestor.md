# swap-after-fork-misses-dead-ancestor: a swap that was signed just after a fork never learnt that an ancestor was replaced

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_swap_that_is_signed_after_a_fork_ends_if_an_ancestor_which_that_removed_is_replaced`
- **Found by:** a model that tested Kestrel

A maker's swap read `pending` for 20 blocks, and the maker then paid to cancel what could not be mined.

**Cause.** The wallet looked for ancestors only on the branch of the first fork after the signing.

**Fix.** It walks the branch of every fork near the signing, earlier or later. [A later fix](unseen-fork-hides-dead-ancestor.md) covers the forks that the wallet did not see.
