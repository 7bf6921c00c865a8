# slow-provider-makes-restore-spin-for-good: a restore beside a slow provider never got through the blocks before the genesis

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::a_slow_provider_brings_a_restore_through_any_number_of_older_tables`
- **Found by:** a model that tested the release

Overdue tables were split down to single blocks. The older blocks passed only when one walk found every link noted, and the notes were all forgotten at 1,024, so the walk began again for ever.
Now each provider has a cursor for those blocks too, and a walk has at most 256 steps. The case passes, with a total after 131 s while the provider is still slow.
