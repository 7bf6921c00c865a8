# autostart-breaks-relative-paths: autostart saves a relative path as it was typed

- **State:** fixed
- **Test:** `tests/operator/installed.rs::the_node_that_starts_at_login_finds_a_program_that_was_named_by_a_relative_path`
- **Found by:** a tester of 0.7.0

With `KESTREL_ON_EVENT=./notify.sh`, `autostart on` succeeded, and the node then failed at every login.

**Cause.** The settings file reads a path from its own folder.

**Fixed.** The paths are made absolute before they are saved.
