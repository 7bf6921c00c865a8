# silent-liar-delays-restored-tokens: one silent liar delays a restore's KST

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_silent_provider_with_a_false_commitment_delays_no_restored_tokens`, `crates/wallet/tests/trading/figures/unhelpful.rs::tokens_still_wait_for_a_slow_honest_provider_beside_one_that_never_answers`
- **Found by:** a model, when this fault test failed after its change

A provider answered no wallet, and signed a false commitment or none. A restore gave no KST until it had read every block whole, which took a day or more for two years.

**Cause.** Only whole blocks could show that such a provider had nothing to add.

**Fixed in part.** One block convicts a false commitment that is defended.

**What remains.** One that is missing or not defended still has every block read, and [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).

**Left to try.** That argument holds only for base coin, as a second reader showed. Only marked transactions [lead KST outside the rings](../counted-keys.md#when-kst-waits), and a replay has them all.
The release could pin every owner that a marked transaction has paid, and nodes could add to that as they replay. A restore would then find its last key with no search. That changes the release's format and size.

**What failed.** Going on without such a provider [let liars hide a payment](rebuilding-provider-lets-liars-hide.md), and was taken out.
