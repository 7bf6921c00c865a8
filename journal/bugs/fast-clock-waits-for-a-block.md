# fast-clock-waits-for-a-block: a node whose clock is far ahead was unsynced after each restart, until the next block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_stays_synced_across_a_restart`, `crates/provider/tests/together/following.rs::a_node_whose_clock_is_fast_is_synced_once_its_owner_accepts_the_providers_time`
- **Found by:** the audit

The rule `served_nodes_get_synced` failed with seed 2703. A node's clock was a year ahead, and it restarted. The run had stopped mining for two minutes, to wait for a prover on a loaded machine. The node said `chain_quiet`, and that its clock may be wrong, until the next block came.

Providers' clocks count only for a block that the node sees arrive, and a restart forgot that it had. A node whose clock is over a minute ahead of theirs now saves that block, with its deadline by its own clock.
After a restart or a sleep, that block and those above it are recent until the same deadline. No restart moves it. A clock that is set back between two runs gains nothing either, unless it is set back by about the time that has passed
and most providers lie about theirs, which is [N6](N6.md).

**The cost.** Such a node writes one small file for each block.

A first start [still waits](fast-clock-waits-at-a-first-start.md). A start after the deadline has [a later fix](fast-clock-waits-after-an-absence.md).

A fast clock has since been [left to its owner](../clock.md), and the tests begin with that step.
