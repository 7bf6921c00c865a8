# start-config-is-lost-at-login: the node that starts at login lacked the proxy of `start --config`

- **State:** fixed
- **Test:** `tests/operator/installed.rs::the_node_that_starts_at_login_keeps_the_proxy_of_the_one_that_runs`
- **Found by:** a model that tried to break a fix

`kestrel start --config tor.toml` and `autostart on` gave a node that synced directly after the next login.

**Cause.** `autostart` read only the environment.

**Fix.** The status gives the node's proxy, and `autostart on` saves that and the node's metering in the settings file. That also covers `kestrel node --proxy`.
