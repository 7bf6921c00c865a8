# autostart-misses-spaced-entry: `autostart` misread an entry with spaces around `=`

- **State:** fixed
- **Test:** `tests/operator/installed.rs::autostart_reads_an_entry_with_spaces_around_its_equals_signs`
- **Found by:** a model that tried to break a fix

With `Hidden = true` it said that the node starts at login.

**Cause.** It compared whole lines, where desktops ignore those spaces.

**Fix.** It compares keys and values.
