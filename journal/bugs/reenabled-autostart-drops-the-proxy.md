# reenabled-autostart-drops-the-proxy: `autostart on` dropped the settings file of an entry that the desktop had switched off

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_second_autostart_keeps_the_settings_file_of_the_first`
- **Found by:** a model that tested the fixes to the commands

The fix of [second-autostart-drops-the-proxy](second-autostart-drops-the-proxy.md) read only an entry that was on. The next login then called providers directly. The entry's words are now read in either state.
