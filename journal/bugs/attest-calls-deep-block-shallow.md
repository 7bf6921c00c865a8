# attest-calls-deep-block-shallow: With `--history-mb 0`, `attest` calls a block that is 110 deep too shallow

- **State:** fixed
- **Test:** `tests/operator/releases.rs::a_provider_that_logs_no_blocks_signs_a_release_between_its_snapshots`
- **Found by:** a model that tested the operators' tools

**Cause.** The depth was counted from the newest block on the provider's disk, which with no log is that of a snapshot.

**Fix.** `attest` adds the blocks that the full node has on top of that one.
