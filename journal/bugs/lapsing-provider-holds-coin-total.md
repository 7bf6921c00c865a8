# lapsing-provider-holds-coin-total: A provider that keeps lapsing holds the base-coin total without end

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/hearings.rs::a_provider_that_keeps_lapsing_and_returning_holds_no_total`
- **Found by:** a model that followed up leads

A provider lacked its index, paused until it had just lapsed, and ran again for 8 s. The total stayed 118 blocks old for nearly all of 285 s.

**Cause.** A lapse cleared the provider's timers, and its return took the total back.

**Fix.** A stopwatch counts the time for which a provider has held the figures. It stands during a lapse, and starts again only once the provider has been searched up to the tip. [Hearings](../hearings.md) has the rule and its cost.
