# fast-clock-never-recovers: a node whose clock is fast stays unsynced once most providers have agreed with it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_fast_clock_recovers_although_most_providers_once_agreed_with_it`, `crates/protocol/tests/rules/age.rs::a_node_that_has_overcounted_a_sleep_recovers_when_its_owner_accepts_the_time`
- **Found by:** a model that tried to break a fix; no release had it

A laptop was 3 hours fast, and so were two of three providers for one block. Every later block read `chain_quiet`.

**Cause.** [The least time](trailing-liars-keep-node-synced.md) took most providers' word, and counted sleeps, which a wrong hardware clock can lengthen. It never came down.

**Fix.** It goes only by the headers and by the time awake.

A fast clock has since been [left to its owner](../clock.md), and the tests begin with that step.
