# stale-fee-estimate: a withdrawn fee estimate stayed in the median

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_withdrawn_estimate_and_that_of_a_dead_provider_leave_the_median`
- **Found by:** a model that tested the connectors

The wallet ignored "no estimate", and never removed one. A provider's latest word now replaces its last, and the estimates of those that are blamed,
out of the roster or absent for 45 s are dropped. The case passes, with and without its trigger.
