# read-only-old-folder-gives-no-words: A read-only folder of 0.4.0 gives neither the words nor a backup

- **State:** open
- **Test:** `tests/open-bugs/read-only-old-folder-gives-no-words.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** S23 and O9.
- **Steps:** Make a wallet with 0.4.0 on a network that has a release snapshot. Make its disk read-only, as when one mounts an old laptop's disk. Run this release's `kestrel node` on the folder, and `wallet backup --words`.
- **Got:** The node exits 1 with "could not rename 00000700-….table: Read-only file system", so no command reaches the wallet. 0.4.0 gives the words from the same folder.
- **How often:** 3 of 3. It passes if the network has no snapshot.
- **Cause:** Every such folder's release counts as unsigned. The start must move its tables into quarantine (crates/node/src/services/release/trust.rs:125), and release/mod.rs:34 ends the node if it can't.
