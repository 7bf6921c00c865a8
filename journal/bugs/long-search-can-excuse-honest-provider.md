# long-search-can-excuse-honest-provider: In a search of over 1,024 blocks, liars can hide a payment beside an honest provider that is heard and can't be called

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::tokens_stay_unknown_in_a_long_search_while_an_honest_provider_answers_no_step`
- **Found by:** a model, while it built [hearings](../hearings.md)

Every provider but one signs a false index, and defends it. The honest one's statements arrive, but for a minute no call reaches it, whether directly or through a relay. The wallet excuses it, and gives the liars' total as unsure until that provider answers.

The same holds for an honest provider that needs over four minutes, or is silent for two, in blocks that it can't commit to. Those are a stuck provider's, and a pruned provider's below its oldest part.

This is a regression. Before hearings, such a wallet waited without end or read every block. It gets the same bytes from a silent liar beside honest providers, so no rule can bound that wait and keep this one.
Steps that travel inside statements would close the first case, since a provider that is heard could then always answer.
