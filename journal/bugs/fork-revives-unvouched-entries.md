# fork-revives-unvouched-entries: a fork brought back false entries that no digest had covered

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/revivals.rs::a_node_confirms_no_false_entry_that_a_fork_brings_back`, `crates/provider/tests/together/release/revivals.rs::a_match_with_a_true_release_does_not_outlast_a_fork_below_it`, `crates/provider/tests/together/release/revivals.rs::a_node_gives_no_last_verified_figures_from_below_the_block_that_was_vouched_for`, `crates/provider/tests/together/release/revivals.rs::a_true_release_is_vouched_for_again_after_each_fork`
- **Found by:** a model that tested the operator's tools

A release had false entries that were spent at the block where the node compared digests, so honest providers vouched for it. A fork of one block undid the spend, and the node confirmed the false entries.

A digest says nothing of entries that were spent before its block, but the node took a vote to hold for every ledger from that release. It did the same with a match between its ledger and a later release.

Each vote and each match now names its block, in memory and in its note, and counts only for a ledger that has that block. Every reply tests this, so none slips out between the fork and the new vote.

**The cost.** A fork that replaces the block of the vote keeps the node in `awaiting_providers` for one more vote. A restart gives no `last_verified` until its replay has reached that block.
