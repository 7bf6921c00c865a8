# check-misses-relay-settings: `provider check` is silent on `incrementalrelayfee`, and on `dustrelayfee` in newer full nodes

- **State:** fixed
- **Test:** `tests/launch/check.rs::each_setting_that_fails_wallets_is_named`
- **Found by:** a model that tested the connectors

A raised `incrementalrelayfee` refuses wallets' replacements, and the check never read it. It does now.

Bitcoin Core 29 lets one output of dust through the check that the probe relies on, so the probe now has two. That part was run only against Litecoin Core 0.21.
