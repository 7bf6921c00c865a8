# feed-calls-cut-deposits-whole: liars that are most of the roster cut the feed, the metrics and the exports

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::no_total_is_wrong_while_the_only_honest_provider_is_unheard`
- **Found by:** a model that tested 0.7.0

Two of three providers left a block's deposits out of their tables, and the honest one was down. The balance called its total unsure. The feed, `credit.py`, the metric `coin`, the history and both exports called theirs whole.

**Cause.** Each of them went by a height that passed any provider that had lapsed.

**Fix.** They all go by the [last sure block](../last-sure-block.md), for which no lapse counts. Its first step needed only most of the roster, and left this case, which has a lying majority.
