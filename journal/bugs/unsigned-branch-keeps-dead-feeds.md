# unsigned-branch-keeps-dead-feeds: a reorganisation waits seconds for statements that the node's other peers have

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/swarm/catching_up.rs::a_new_branch_that_the_feeds_bring_no_signer_for_has_every_relay_asked_for_statements`
- **Found by:** a model that traced a reorganisation on real processes, 2 s after half of the fleet had gone to sleep

The median was 0.72 s, but three of 40 nodes took 2.4 to 4.1 s. The two that we read had no statement for the new branch until they turned to a provider. No figure was wrong.

**Cause.** A node asks all its peers for statements when those are 0.3 s overdue, and that clock began once the target was replayed. But a ledger changes branch only after a statement, so a node whose feeds were silent never began it.

**Fix.** The clock also runs while the target is on a branch that no provider has signed.
