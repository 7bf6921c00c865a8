# long-branch-stops-header-sync: one provider's long, lighter branch stops a new node's header sync

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/deep_forks.rs::a_long_branch_whose_blocks_do_not_come_is_overtaken`, `crates/protocol/tests/rules/deep_forks.rs::a_long_branch_is_overtaken_although_its_provider_dissents_and_the_others_were_absent`
- **Found by:** a model that tested the core

The target was block 6,001 of a branch whose blocks nobody served, and the node asked for no other header.

**Cause.** The limit on headers ahead of the ledger stopped every branch, so no rival could overtake the target.

**Fix.** After 10 s at the limit, the node [weighs](../presync.md) each provider's branch that lacks the ledger's next block.

**Cost.** A long catch-up takes one more batch of headers from each connected provider for each 2,000 to 6,000 blocks.

**A later failure.** The finder's script once ended in `conflict`, with the lighter branch as the target. That state is right while the dissenting provider is the only voter, and it ends when the others' headers have come.
The script and variants that force that state then passed in all of 18 runs, five of them on the build that had been thought to fail, and three on one core each. That one failure was not reproduced. The second test covers the state.
