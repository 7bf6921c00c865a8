# autostart-keeps-a-missing-file: `autostart on` kept a settings file that was gone

- **State:** fixed
- **Test:** `tests/operator/installed.rs::autostart_is_not_turned_on_with_settings_that_a_login_could_not_read`
- **Found by:** a model that tried to break a fix

The command reported success, and the node failed at login.

**Cause.** It read the settings only if a node was running or a variable was set.

**Fix.** It always reads them as a login would, and refuses with the cause.
