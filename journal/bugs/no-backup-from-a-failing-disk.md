# no-backup-from-a-failing-disk: a full or read-only disk gives no words, backup or history

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_full_disk_still_gives_the_words_a_backup_and_the_history`
- **Found by:** a model that tested the operators' tools

Those calls first followed the chain, which needs a write. They now read the wallet as it was last saved. The words need only its first batch. A node that starts on such a disk has [a fault of its own](full-disk-start-hides-node.md).

The case that first showed it passes, with its trigger and without.
