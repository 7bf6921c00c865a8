# silent-liar-delays-restored-tokens: one silent liar delays a restore's KST

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_silent_provider_with_a_false_commitment_delays_no_restored_tokens`
- **Found by:** a model, when this fault test failed after its change

A provider answered no wallet, and signed a false commitment or none. A restore gave no KST until it had read every block whole, which took a day or more for two years.

**Cause.** Only whole blocks could show that such a provider had nothing to add.

**Fix.** [Only the rings count](../counted-keys.md#only-the-rings-count), so the ledger alone gives a restore's KST. Its base coin still waits for such a provider, and [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim) of that.

**What failed.** Going on without such a provider [let liars hide a payment](rebuilding-provider-lets-liars-hide.md), and was taken out.
