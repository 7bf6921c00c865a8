# slow-clock-revives-blame: after the clock is set back, a blame that has lapsed returns at every start

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/main.rs::a_restart_keeps_a_blame_for_its_term_and_a_clock_that_is_set_back_revives_none`
- **Found by:** a model that checked a record of clients' calls, in the audit's `roots` with seed 54

One node blamed six of seven repaired providers again, so it had no certified block and no deposit became final. No answer was wrong.

**Cause.** A start capped a saved blame at ten minutes from then, and did not save the cap. So each start began those ten minutes afresh, until the clock caught up.

**Fix.** A blame that ends later than any can has been saved by another clock, and counts as lapsed. A provider that still lies is blamed again at once, and for twice as long.
A start in the ten minutes before the clock reaches the saved time again still revives the blame until then.
