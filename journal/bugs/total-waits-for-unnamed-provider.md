# total-waits-for-unnamed-provider: A total that waits for a frozen provider names nobody

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_reported_behind_is_awaited_for_its_own_blocks_and_no_others`
- **Found by:** a model that followed up leads, in a test of the crate

A frozen honest provider showed a deposit that all the others had hidden. The total then stayed at that provider's last block, which is right, since only liars had later ones. But `waiting_for` was empty.

**Cause.** Only witnesses were named, and a provider that has long been stuck is none.

**Fix.** If no witness holds the total, the balance names the providers that set the search's pace.
