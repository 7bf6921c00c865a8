# read-only-disk-verifies-withdrawn-release: with a read-only disk, `release verify` passed a withdrawn release

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_withdrawal_counts_although_the_disk_refused_its_notice`
- **Found by:** a model that tested the operators' tools

**Cause.** The command read only the data folder, where the node could write nothing.

**Fix.** It [asks the running node](synced-node-verifies-withdrawn-release.md), which answers from memory.
