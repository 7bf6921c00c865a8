# sleep-uses-up-providers-patience: A sleep uses up a slow provider's time, so the wallet reads whole blocks on waking

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_sleep_uses_up_none_of_a_providers_time`
- **Found by:** a model that followed up leads

A wallet waited 3 s for a provider and slept for 125 s. On waking it at once downloaded 5.5 MB of whole blocks.

**Cause.** The provider's time was a deadline on the clock.

**Fix.** It is a stopwatch, which runs only while the node is awake, is synced and waits for that provider.
