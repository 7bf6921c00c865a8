# open-fails-on-a-failing-disk: `kestrel open` and `start` fail on a full or read-only disk

- **State:** open
- **Test:** `tests/open-bugs/open-fails-on-a-failing-disk.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** S23 and U1.
- **Steps:** Fill the disk of a running background node, and run `kestrel open`. Stop the node, make the disk read-only, and run `kestrel start`.
- **Got:** `open` exits 1 and calls no browser, so the menu's shortcut shows nothing at all. `start` exits 1 with "cannot use the data folder", and `wallet backup --words` then finds no node. `kestrel node` and `kestrel page` do work on such a folder.
- **How often:** 3 of 3. It passes on a sound disk.
- **Cause:** src/page.rs:53 must write `page.html` anew, even if it has the right link already. src/background.rs:93 and 109 must open `start.lock` and `node.log` for writing.
