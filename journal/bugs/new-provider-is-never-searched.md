# new-provider-is-never-searched: a provider that joined the roster counted as searched, so what the others had hidden stayed hidden

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_joins_the_roster_is_searched_for_what_the_others_hid`
- **Found by:** a model that tested changes of roster

A provider with no cursor was taken to be at the front. After liars were replaced by an honest provider, the wallet confirmed 0 coin for 1.

The wallet now saves the roster that its position speaks of, and starts any other provider at its own first block. A file of an earlier release takes
the roster at the upgrade as known, so `kestrel wallet rescan` is the cure for a change before that.

Every wallet looks up its whole past at a new provider, and its total is for an older block until that provider's index can answer. The case passes,
with and without its trigger.
