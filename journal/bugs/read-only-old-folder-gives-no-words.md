# read-only-old-folder-gives-no-words: A read-only folder of 0.4.0 gives neither the words nor a backup

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_node_whose_disk_cannot_drop_such_a_ledger_starts_without_it`
- **Found by:** a model that tested the operators' tools

**Cause.** A start must move away a ledger whose release is unsigned or revoked, and ended if the disk refused.

**Fix.** The node then gives its store an empty, read-only disk in place of the folder. The wallet opens from the folder as usual.
