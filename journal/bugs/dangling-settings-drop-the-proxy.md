# dangling-settings-drop-the-proxy: a settings file that is a dangling link is taken for none

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_settings_file_that_is_a_dangling_link_stops_the_start`
- **Found by:** a model that tested the operators' tools

The node started without the proxy of a settings file on a drive that was not mounted.

**Cause.** Reading through the link gave "not found".

**Fix.** The defaults apply only if the name itself is absent.
