# babblers-keep-stale-node-synced: A node beside babbling providers stays synced on an old block

- **State:** open
- **Test:** `lab/model/tests/model.rs::babblers_keep_no_stale_node_synced`
- **Found by:** a model, among fresh seeds

In `kestrel lab faults --family babble --seed 15004108`, node 13 is still synced 20 s after it came to be over 2 blocks from the best chain. That breaks promise 2.

It is not traced. Commit 9f4f2aee passes this seed, so a later change may have caused it. It was one of two failures in 10,000 runs.
