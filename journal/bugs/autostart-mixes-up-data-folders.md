# autostart-mixes-up-data-folders: `autostart` for a second data folder silently replaces the first

- **State:** open
- **Test:** `tests/open-bugs/autostart-mixes-up-data-folders.py`
- **Found by:** a model that read public reports

No fix has been tried.

- **Promise:** `docs/node.md`: `autostart` sets whether the node starts at login, commands find their node by `--data-dir`, and another network gets a folder of its own.
- **Steps:** Run `autostart on` for one folder. Run `autostart`, and then `autostart on`, for a second. Ask about the first again.
- **Got:** The second reads as on before it was turned on. Turning it on removes the first folder's entry, and says nothing of that. The first then still reads "The node starts when you log in", and will not.
- **How often:** 3 of 3. The control passes.
- **Cause:** There is one entry for all folders (`crates/os/src/login/unix.rs:13`), and `is_enabled` (line 30) does not read which folder it starts.
