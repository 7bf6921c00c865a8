# autostart-drops-the-proxy: `autostart on` drops `KESTREL_PROXY`

- **State:** fixed
- **Test:** `tests/operator/installed.rs::the_node_that_starts_at_login_keeps_the_proxy_that_the_environment_gave`
- **Found by:** a model that checked outside systems

The node that started at login dialled providers directly.

**Cause.** A login has none of the shell's variables.

**Fix.** `autostart on` saves every setting of the environment in the settings file. A file that `KESTREL_CONFIG` names goes into the login entry, as `kestrel start --config`.

A model that tried to break this fix found [start-config-is-lost-at-login](start-config-is-lost-at-login.md).
