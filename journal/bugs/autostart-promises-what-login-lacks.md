# autostart-promises-what-login-lacks: `autostart on` succeeded although the login's node would fail, or lack a setting

- **State:** fixed
- **Test:** `tests/operator/installed.rs::autostart_is_not_turned_on_if_a_login_would_find_no_network`, `tests/operator/installed.rs::the_node_that_starts_at_login_keeps_the_address_and_metering_that_it_was_given`
- **Found by:** a model that tested the operators' tools

**Cause.** It never looked for the network file that a login would use. It did not save `KESTREL_API`, which is a global option, nor a running node's metering over `metered = false`.

**Fix.** It reads that network file first, and saves both settings.
