# silent-liar-delays-restored-tokens: one silent liar delays a restore's KST

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::tokens_still_wait_for_a_slow_honest_provider_beside_one_that_never_answers`, `crates/wallet/tests/trading/figures/hearings.rs::one_block_convicts_a_false_index`
- **Found by:** a model, when this fault test failed after its change

A provider answered no wallet, and signed a false commitment or none. A restore gave no KST until it had read every block whole, which took a day or more for two years.

**Cause.** Only whole blocks could show that such a provider had nothing to add.

**Fix.** One block convicts a false commitment, and a provider that has none or does not defend it is excused. The test passes within its old limit of 1,000 s. [Hearings](../hearings.md) has the rule and its cost.
