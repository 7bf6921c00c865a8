# notepad-settings-are-ignored: a node started without its proxy if Notepad had saved the settings

- **State:** fixed
- **Test:** `tests/operator/installed.rs::settings_are_read_as_notepad_saves_them_or_refused_with_the_cause`
- **Found by:** a model that followed the manual as a new user

A background node gets a proxy from `kestrel.toml`, which the trader must make. Notepad may name that file `kestrel.toml.txt`, and Windows hides the ending. The node then found no settings, said nothing, and dialled the providers from the trader's own address.
A Windows path in double quotes was also misread, since TOML takes the `\t` of `D:\token` for a tab.

**The fix.** The node reads the file under either name, and refuses a folder that has both. It refuses a path with a control character, and says to use single quotes.
