# fast-clock-waits-after-an-absence: a node whose clock is far ahead is unsynced until the next block, after 13 block intervals away

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_is_synced_at_a_new_tip_after_a_long_absence`
- **Found by:** a model that judged the arguments of others

The node returns to a tip that is recent by the providers' clocks and old by its own, and waits to see a block arrive. It gives no wrong answer.

**Cause.** The node saved a deadline, and not the difference between the clocks that had earned it.

**Fix.** It saves both. A block that builds on the saved one is judged by the node's clock less that difference, while most providers' clocks still show it. Those clocks must call the block recent too. The saved block itself keeps its deadline, so restarts give a frozen tip no more time.
A node whose clock has been put right forgets the difference at the next block.

We first rejected this, because liars who had deceived the node once could pass off an old tip at later starts. The first build [had that very fault](remembered-lead-passes-off-frozen-tip.md). Headers now bound the difference, so every 13 intervals the liars need a block that the node has not seen.
With such a block they could already deceive it, by showing the parent first and the block a second later. Believing the providers' clocks outright would be worse, since one frozen tip would then serve for ever.

The audit met a similar wait when a node's clock was set 9,000 s ahead between two blocks, and the node restarted before the next. A running node now saves the new difference when its clock jumps, if the last block that it saw arrive is still recent.
A clock that jumps while the node is off leaves it as at [a first start](fast-clock-waits-at-a-first-start.md).

A fast clock has since been [left to its owner](../clock.md), and the tests begin with that step.
