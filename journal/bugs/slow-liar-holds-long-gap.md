# slow-liar-holds-long-gap: a slow liar or an untimed outage held a total for up to two minutes, beside a root that all monitors had signed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/monitored.rs::a_liar_that_opens_its_root_slowly_holds_no_total_beside_a_root_of_all_monitors`, `crates/wallet/tests/trading/figures/monitored.rs::a_provider_that_no_monitor_has_timed_holds_no_wake_beside_a_root_of_all_monitors`, `crates/wallet/tests/trading/figures/monitored.rs::all_monitors_hide_nothing_in_a_short_gap_or_beside_a_minority_or_a_prompt_provider`
- **Found by:** the seeded liar, and a model that tested bad days

A liar that opened its own root slowly had two minutes before the monitors' root stood in. A provider that was unheard since a wake had 45 s, unless the monitors had timed its outage. One monitor that has just started has timed none, and its report voids the others'. That fits the stalls of about 39 s that came with 22 new blocks just after a monitor's return, though those runs were not traced. In the model, a wake 20 s after the monitors' return took over 25 s, and now takes 5.5.

**Cause.** Both waits guard an honest provider against two lying monitors. They also ran when every monitor had signed the root.

**Fix.** Over a gap of more than 16 blocks, a root that all monitors and most of the roster have signed stands in after 5 s.

With all monitors' root and 100 seeds of the seeded liar, 16 of 300 waits took over 10 s before, and 120 s at most. Now 3 do, each of a minute.

**Why that is no new way to a wrong total.** The total is wrong only if every monitor lies. Those could already end the same waits as soon, by calling the provider unproved when the node asks after 5 s, or down when it wakes.
Two monitors' root would not do. A third that has no root yet still voids the word *unproved*, and would not void that root. So blocks that were searched under a root of two are kept apart.

**What still misses the target of 10 s.** While one of three monitors is away, a slow liar has its two minutes. A gap of 13 to 16 blocks, or a shorter one once 12 blocks have been read whole in an hour, waits a minute.
Monitors have no say over a short gap today, so their root would be a new way there, and reading every such block costs 430 MB a day.
