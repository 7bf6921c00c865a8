# long-search-can-excuse-honest-provider: In a search of over 1,024 blocks, liars can hide a payment beside an honest provider that is heard and can't be called

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::coin_stays_unknown_while_the_honest_provider_fails_and_liars_give_no_block`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_answers_no_call_keeps_its_say`, `crates/wallet/tests/trading/figures/unhelpful.rs::monitors_that_can_reach_a_provider_leave_it_its_say_in_a_wallet_that_cannot`, `crates/wallet/tests/trading/figures/unhelpful.rs::an_overdue_provider_keeps_its_say_through_a_restart_that_costs_it_its_root`, `crates/wallet/tests/trading/figures/pruned.rs::coin_waits_for_a_slow_provider_whose_blocks_most_others_claim_to_have_pruned`
- **Found by:** a model, while it built [hearings](../hearings.md); no release had it

Every provider but one hid a payment. The honest one's statements arrived, and the wallet still went on without it in four cases:

- No call reached it for a minute, so it defaulted in its hearing.
- It was pruned, and was slow over blocks that it had below its oldest part.
- It had been slow for two minutes, and then signed no commitment for a moment, as after a restart.
- Most others claimed to be pruned, and it was slow. The base-coin total was then unknown, but the KST total was given.

**Cause.** The wallet took silence for a lack of the blocks.

**Fix.** Only a provider's own statements excuse it, from the blocks of which they claim no index, and only the time since its last claim counts. Otherwise the wallet reads the blocks whole or waits, as 0.5.0 did.
A stuck provider keeps the limit that it had in 0.5.0, which was 45 s in all and is now 45 s for each answer.

**Cost.** A liar that signs a false index and stays silent again [has a long search read whole](silent-provider-costs-whole-blocks.md), or [holds it](false-commitment-holds-long-search.md).
