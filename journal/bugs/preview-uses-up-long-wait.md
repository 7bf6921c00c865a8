# preview-uses-up-long-wait: after a preview, a restored wallet's first key gave providers only 5 s

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/standby.rs::a_copys_first_key_waits_for_a_slow_provider_though_a_preview_came_first`
- **Found by:** a model that tested the fixes for keys

Providers took 8 s to read their mempools. The wallet accepted its first key with no new list, and paid a rent twice.

**Cause.** Only a copy's first round waited 45 s, and [a preview](copys-first-preview-is-refused.md) had used it.

**Fix.** The round of the first key in that run waits as long.
