# failed-roster-drop-takes-effect: A `roster drop` that fails on a full disk drops the provider all the same

- **State:** open
- **Test:** `tests/open-bugs/failed-roster-drop-takes-effect.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** O40.
- **Steps:** Fill the disk of the maintainer's node, and run `kestrel roster drop three`.
- **Got:** Exit 1, with only "error: No space left on device". The whole network has changed to the roster without that provider. The maintainer's network file still lists it, under the old number. `roster add-monitor` does the same.
- **How often:** 3 of 3. It passes with room on the disk.
- **Cause:** crates/node/src/services/roster/mod.rs:124 spreads the roster before it saves it. publish.rs:55 then replies with the bare disk error, and src/roster.rs:120 stops before it writes the network file.
