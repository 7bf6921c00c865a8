# unanswered-steps-cost-honest-provider-its-say: Liars can hide a payment from a wallet that hears an honest provider and can't call it

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/hearings.rs::a_provider_that_is_heard_and_answers_no_call_keeps_its_say_against_liars`
- **Found by:** a model, while it built [hearings](../hearings.md)

A wallet is over 16 blocks behind. Every provider but one signs a false index, and defends it. The honest one's statements arrive, but for a minute no call reaches it, whether directly or through a relay. The wallet excuses it, and gives the liars' total as unsure until that provider answers.

The same holds for an honest provider that needs over six minutes, or is silent for two, in blocks that it can't commit to. Those are a stuck provider's, a pruned provider's below its oldest part, and those of one that builds its index while no other commits to more.

Before hearings, such a wallet waited without end or read every block. It gets the same bytes from a silent liar beside honest providers, so no rule can bound that wait and keep this one.
Steps that travel inside statements would leave only the first limit of promise 1, since a provider that is heard would then always be able to answer.
