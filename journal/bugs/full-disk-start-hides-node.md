# full-disk-start-hides-node: commands don't find a node that started on a full or read-only disk

- **State:** open
- **Test:** `tests/operator/full_disk.rs::commands_find_a_node_that_could_not_note_its_address`
- **Found by:** a model that fixed the journal

Such a node can't write `api.address`, so commands said that no node was running. With `--api` the words, a backup and the history all work, and the message now says so.
Trying the usual port instead would send the token to whatever listens there.
