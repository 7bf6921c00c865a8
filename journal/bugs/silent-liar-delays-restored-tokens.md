# silent-liar-delays-restored-tokens: one silent liar delays a restore's KST

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_silent_provider_with_a_false_commitment_delays_no_restored_tokens`
- **Found by:** a model, when this fault test failed after its change

A provider answered no wallet, and signed a false commitment or none. A restore gave no KST until it had read every block whole, which took a day or more for two years.

**Cause.** Only whole blocks could show that such a provider had nothing to add.

**Fixed in part.** One block convicts a false commitment, and a provider that has none is excused. `tokens_still_wait_for_a_slow_honest_provider_beside_one_that_never_answers` now passes within its old limit of 1,000 s. [Hearings](../hearings.md) has the rule and its cost.

**What remains.** A false commitment that is not defended [still has every block read](false-commitment-holds-long-search.md).
