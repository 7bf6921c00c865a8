# hidden-coin-total-claims-to-be-right: the coin total was wrong, and not unknown, when liars hid a transaction and the honest provider was slow, failing or away

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away`, `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_stalls_for_ever_stops_neither_tokens_nor_payments_from_proven_coins`
- **Found by:** a model that followed the leads

Two providers of three left a block's payments out. The wallet stopped waiting for the third after 5 s, or at once if a call to it failed, and gave a
total at that block. Both checkers excused it.

The wallet now has two heights, as [the decision](../whole-blocks.md) explains. Figures are given for the block up to which every provider that the
node hears has been searched, with no time limit. Orders go by the old, lenient height. The lab's checker no longer excuses any wrong total, and the
audit no longer excuses a node that has just started.

One provider that is heard and never answers now holds every total at an older block, and the CSV with it. A dead one does so for 45 s. All six ways
of the case pass, and so does its control.
