# fast-clock-waits-for-a-block: a node whose clock is far ahead is unsynced after a start, until the next block

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_stays_synced_across_a_restart`
- **Found by:** the audit

The rule `served_nodes_get_synced` failed with seed 2703. A node's clock was a year ahead, and it restarted. The run had stopped mining for two minutes, to wait for a prover on a loaded machine. The node said `chain_quiet`, and that its clock may be wrong, until the next block came.

A first start has no fix. In one world the clock is wrong and the chain has paused. In the other the clock is right, and every provider has been frozen for a year and lies about the time.
A restart has one, as an [independent reading](../changed-checks.md) found: the node could save the block that providers vouched for, with its deadline by its own clock. That has not been built.

The rule was not changed, so the audit can fail in this way again.
