# rescan-beside-rebuild-reads-whole-past: A rescan downloads the whole chain while one honest provider rebuilds its index

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/hearings.rs::a_commitment_that_is_missing_stale_odd_or_changing_holds_no_restore`
- **Found by:** a model that followed up leads

A rescan downloaded 13.6 MB of a chain of 14.2 MB, while one honest provider rebuilt its index.

**Cause.** A rescan or a restore could read any number of blocks whole for a provider without a commitment.

**Fix.** A provider without its index signs no ledger hash, and so lapses before any whole block is due. No search reads over 1,024 blocks whole. [Hearings](../hearings.md) has the rule and its cost.
