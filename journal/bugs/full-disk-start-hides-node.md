# full-disk-start-hides-node: commands don't find a node that started on a full or read-only disk

- **State:** fixed
- **Test:** `tests/operator/full_disk.rs::commands_find_a_node_that_could_not_note_its_address`
- **Found by:** a model that fixed the journal

Such a node can't write `api.address`, so commands did not find it.

It now gives its address on an abstract Unix socket that is named after the folder's inode, which needs no disk. A command believes only a process of its own user or of the folder's owner.
Trying the usual port lost, since that would send the token to whatever listens there. Only Linux has such sockets, so other systems still need `--api` ([K20](K20.md)).
