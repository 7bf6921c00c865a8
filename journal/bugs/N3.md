# N3: after a start the wallet waited 1.5 s at most for an honest provider that it had not heard yet

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away`, `crates/wallet/tests/trading/figures/totals.rs::a_dead_provider_holds_the_total_back_for_45_seconds_and_is_searched_when_it_returns`
- **Found by:** a model that read the project's journal and docs

This is the absent way of [hidden-coin-total-claims-to-be-right](hidden-coin-total-claims-to-be-right.md). Figures now wait 45 s for a provider that
is not heard, whatever relays say of it, and go back to its place as soon as it is heard. A provider that stays unheard for longer can't be told from
a dead one. [The decision](../whole-blocks.md) has that argument.
