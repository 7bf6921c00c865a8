# own-outage-reads-as-refusal: a node whose line drops for a moment can show an invalid block against providers that have just returned

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/outages.rs::an_outage_is_not_taken_for_the_refusal_of_absent_providers_that_have_returned`, `crates/protocol/tests/rules/outages.rs::a_start_before_the_network_is_up_does_not_let_a_stale_majority_end_the_round`, `lab/model/tests/model.rs::a_node_whose_own_line_drops_its_calls_still_waits_for_providers_that_were_absent`
- **Found by:** seed 9601125 of `silenced`, which 7457b59 fails too; it has not been shown on real nodes

Three honest providers of five had been cut off for 92 s. About 2 s after their return, the two liars signed an invalid block, and the node called the three. It then slept for 0.8 s, which closed all its connections. It confirmed the block 0.6 s later.

**Cause.** A round did not wait for an absent provider that refused the call, and any visit that failed within 3 s counted as refused. A start had the same fault: a visit that failed before the network was up still counted once the other providers had answered.

**Fix.** A closed connection has a reason, and a refusal counts only if it is repeated while a test of the node's line succeeds. [Whose outage is it?](../own-outage.md) has the options.
