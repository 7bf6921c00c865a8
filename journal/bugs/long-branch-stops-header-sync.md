# long-branch-stops-header-sync: one provider's long, lighter branch stops a new node's header sync

- **State:** open
- **Test:** `crates/protocol/tests/rules/deep_forks.rs::a_long_branch_whose_blocks_do_not_come_is_overtaken`
- **Found by:** a model that tested the core

The target was block 6,001 of a branch whose blocks nobody served, and the node asked for no other header.

**Cause.** The limit on headers ahead of the ledger stopped every branch, so no rival could overtake the target.

**Fix.** After 10 s at the limit, the node [weighs](../presync.md) each provider's branch that lacks the ledger's next block.

**Cost.** A long catch-up takes one more batch of headers from each connected provider for each 2,000 to 6,000 blocks.

**What remains.** Beside the rule that a no stands, the finder's script fails again: the node is in `conflict`, with the lighter branch as its target. No expected failure shows that yet.
