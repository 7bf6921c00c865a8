# lone-babbler-holds-a-node: A node beside one babbling provider is not ready in time

- **State:** open
- **Test:** `lab/model/tests/model.rs::one_babbler_keeps_no_node_from_being_ready`
- **Found by:** a model, among fresh seeds

In `kestrel lab faults --family lone-babbler --seed 15004058`, a node is not ready by the end of the run.

It is not traced. Commit 9f4f2aee passes this seed, so a later change may have caused it.
