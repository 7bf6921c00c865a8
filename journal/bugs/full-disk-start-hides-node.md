# full-disk-start-hides-node: commands don't find a node that started on a full or read-only disk

- **State:** open
- **Test:** `tests/operator/full_disk.rs::commands_find_a_node_that_could_not_note_its_address`
- **Found by:** a model that fixed the journal

Such a node can't write `api.address`, so commands did not find it.

On Linux it is fixed. The node gives its address on an abstract Unix socket that is named after the folder's inode, which needs no disk. A command believes only a process of its own user or of the folder's owner.

It remains on macOS and Windows, which have no such sockets. A command there says to give `--api`, and the test is expected to fail. These portable cures lost:

- Trying the usual port would send the token, or a wallet's words, to whatever listens there.
- A challenge on a port that is derived from the token would have every command call a port that nobody named. A node that could not write its token has no secret to answer with.
- A second file, in the temporary folder, is on the same full disk on most laptops.

What is left to try is a lock on the byte of `api.token` whose offset is the port, or a named pipe on Windows. Neither can be run here ([K20](K20.md)).
