# lapsing-provider-holds-coin-total: A provider that keeps lapsing holds the base-coin total for minutes

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_that_builds_its_index_holds_a_total_for_four_minutes_at_most`, `crates/wallet/tests/trading/figures/long_gaps.rs::a_provider_that_keeps_lapsing_gains_no_time_by_it`
- **Found by:** a model that followed up leads

A provider lacked its index, paused until it had just lapsed, and ran again for 8 s. The total stayed 118 blocks old for nearly all of 285 s.

**Cause.** A lapse cleared the provider's timers, and its return took the total back.

**The first fix.** A stopwatch counts the time for which a provider has held the figures. It stands during a lapse, and starts again only once the provider has been searched up to the tip. [Hearings](../hearings.md) has the rule and its cost.

The case as found then still missed its limit of 240 s, because a provider that was building its index got six to seven minutes, however few blocks it lacked. That time now grows with those blocks, and the case passes.
In return, a search of under 425 blocks is read whole sooner beside a very slow rebuild.

**What that left.** Past about 120 blocks the wait can be over 240 s, and at 500 it is six to seven minutes, so that [an honest rebuild costs no whole blocks](index-rebuild-sends-wallets-for-blocks.md).
That bug's case allows no whole block of 500 within 241 s, so no one patience passes both at that size.

**Fix.** [The monitors' root](../monitors-root.md) ends the wait at any length of gap, with no whole block. Without monitors the wallet reads the blocks, by a stopwatch that stands during a lapse.

Since [the last sure block](../last-sure-block.md), the wallet reads no long gap whole. `found` and payments go on, and without two monitors the total waits, as [older-blocks-wait-for-monitors](older-blocks-wait-for-monitors.md) says.
