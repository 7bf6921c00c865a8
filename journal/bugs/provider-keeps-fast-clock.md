# provider-keeps-fast-clock: a provider that started with a fast clock signed that time until it was restarted

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_provider_whose_clock_is_put_right_signs_the_right_time_under_a_new_boot`
- **Found by:** `lab faults --family shares --seed 9200013`; no release had the stall

The only provider restarted while its system clock was fast. That clock was put right seconds later, and every node read `chain_quiet` for the rest of the run.

**Cause.** A provider's signed time is the system clock at its start, plus elapsed time. [The table of leads](../clock.md) had hidden that.

**Fix.** When the system clock departs from the signed time by over a minute, the provider goes by it under a new `boot`, as after a restart.
