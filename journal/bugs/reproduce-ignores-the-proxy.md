# reproduce-ignores-the-proxy: `snapshot verify --reproduce` goes round the proxy

- **State:** fixed
- **Test:** `tests/operator/main.rs::the_replay_of_a_release_dials_only_the_proxy_that_the_settings_name`
- **Found by:** a model that tested the operators' tools

The command replayed the history directly from a folder whose settings named a proxy.

**Cause.** It built its own hooks.

**Fix.** Both commands that start a lite node get their hooks from `Settings::take_hooks`. Providers and monitors refuse a proxy.
