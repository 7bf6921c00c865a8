# unproven-tip-never-expires: dissenters that name a made-up tip and vanish stop a node for good

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::half_of_the_roster_do_not_stop_a_node_for_good_with_one_statement_each`, `crates/protocol/tests/rules/unproven.rs::a_made_up_tip_holds_a_node_for_100_new_blocks_however_high_it_is`, `crates/protocol/tests/rules/unproven.rs::liars_that_name_a_new_made_up_tip_every_second_are_barred`
- **Found by:** a model that tried to refute the new rule

Seven of 14 providers each signed one statement, which dissented from a valid block and named a tip that does not exist. They then fell silent. Beside seven honest providers, the node was still in `conflict` 1,300 blocks later.
Release 0.6.0 recovers in the same test. It takes as many such dissenters as there are backers in reach, and ends only when the maintainer drops them or most of the roster back the block.

**Cause.** A no expires when its side is dead. The side of an unproven tip was unknown, and counted as dead only while its provider answered calls. To stop a node for good, liars had only to stop answering.

**Fixed.** [An unknown side](../unproven-tips.md) is taken to be level with the branch at the height that its provider names, but no higher than 2 blocks under the last that had been mined by then. It then expires, and counts towards a bar, as any other does.
Blocks of the past spend nothing, so [a dissent in a long catch-up](catch-up-drops-heard-dissents.md) stands.

The same change bars a liar that names a new made-up tip every second. Each call for a header ended after the liar had moved on, so it was never taken to withhold one.
