# own-outage-reads-as-refusal: a node whose line drops for a moment can show an invalid block against providers that have just returned

- **State:** open
- **Test:** `lab/model/tests/model.rs::a_node_whose_own_line_drops_its_calls_still_waits_for_providers_that_were_absent`
- **Found by:** seed 9601125 of `silenced`, which 7457b59 fails too; it has not been shown on real nodes

Three honest providers of five had been cut off for 92 s. About 2 s after their return, the two liars signed an invalid block, and the node called the three. It then slept for 0.8 s, which closed all its connections. It confirmed the block 0.6 s later.

**Cause, from the trace and the code.** A round does not wait for an absent provider that refuses the call outright, and any visit that fails within 3 s counts as refused. The sleep was too short to count as one.

**What is left to try.** Nothing has been tried. A failure could count as a refusal only if the node kept a connection to some provider meanwhile. Always waiting for the deadline would cost 10 s for each block while most providers are down.
