# K6: a payment that liars hid was missing from the total while an honest provider trailed them by over 5 s

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away`
- **Found by:** a model that read the project's journal and docs

This is the slow way of [hidden-coin-total-claims-to-be-right](hidden-coin-total-claims-to-be-right.md), which has the cause and the costs. The wallet
now has two heights, as [the decision](../whole-blocks.md) explains. Figures are given for the block up to which every provider that the node hears
has been searched, with no time limit. Orders go by the old, lenient height.
