# full-disk-start-hides-node: on macOS, commands don't find a node that started on a full or read-only disk

- **State:** open
- **Test:** `tests/operator/full_disk.rs::commands_find_a_node_that_could_not_note_its_address`
- **Found by:** a model that fixed the journal

Such a node can't write `api.address`, so commands did not find it.

On Linux and Windows it is fixed. The node gives its address under a name that comes from the folder's id and needs no disk: an abstract Unix socket on Linux, and named memory on Windows.
A command believes only its own user, or on Linux the folder's owner. `tests/main_job.rs` shows the Windows half under Wine. There the command must run in the node's login session.

It remains on macOS, which has neither. A command there says to give `--api`, and the test is expected to fail. These portable cures lost:

- Trying the usual port would send the token, or a wallet's words, to whatever listens there.
- A challenge on a port that is derived from the token would have every command call a port that nobody named. A node that could not write its token has no secret to answer with.
- A second file, in the temporary folder, is on the same full disk on most laptops.

What is left to try is POSIX shared memory, which outlives a crash and so can be stale, or a lock on the byte of `api.token` whose offset is the port. Both depend on details of macOS, where nothing has been run ([K20](K20.md)).
