# full-disk-start-hides-node: on macOS, commands don't find a node that started on a full or read-only disk

- **State:** fixed
- **Test:** `tests/operator/full_disk.rs::commands_find_a_node_that_could_not_note_its_address`, `crates/os/src/beacon/locks.rs::another_process_reads_the_line_until_the_beacon_is_dropped`
- **Found by:** a model that fixed the journal

Such a node can't write `api.address`, so commands did not find it.

On Linux and Windows the node gives its address under a name that comes from the folder's id and needs no disk: an abstract Unix socket on Linux, and named memory on Windows.
A command believes only its own user, or on Linux the folder's owner. `tests/main_job.rs` shows the Windows half under Wine. There the command must run in the node's login session.

macOS has neither. There the node spells its address in POSIX read locks on `api.token`: each byte is the length of one lock. Such locks need no space and no right to write, they end with the process, and only the token's owner can take one.
The code uses nothing but POSIX, and its own test runs on Linux. The commands' test also passed there once, with the locks in place of the socket. The code has not been built for macOS or run there ([K20](K20.md)). A node on macOS that has never been able to write a token still needs `--api`, which is why Linux keeps its socket.

These cures lost:

- Trying the usual port would send the token, or a wallet's words, to whatever listens there.
- A challenge on a port that is derived from the token would have every command call a port that nobody named.
- A second file, in the temporary folder, is on the same full disk on most laptops.
- POSIX shared memory outlives a crash, and so can be stale.
- One lock whose offset is the port can't give the IP address.
