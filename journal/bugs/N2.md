# N2: the wallet did not wait at all for an honest provider whose search had failed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away`
- **Found by:** a model that read the project's journal and docs

This is the failing way of [hidden-coin-total-claims-to-be-right](hidden-coin-total-claims-to-be-right.md). A failed call took a provider out of those
that completed a block. It now only stops orders from waiting for it. The test lets it fail for 300 s.
