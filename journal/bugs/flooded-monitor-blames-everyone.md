# flooded-monitor-blames-everyone: a monitor whose own line was full called honest providers unproved

- **State:** fixed
- **Test:** `crates/messages/tests/swarm/floods.rs::a_monitor_whose_own_line_is_flooded_calls_nobody_unproved_for_that_time`
- **Found by:** a model that tested the release, which saw a flooded monitor do so once

In the test, the monitor's line carries no answer for 140 s. After 45 s it called all four providers unproved, which is what the tester saw.

**Cause.** A provider's 45 s for an opening ran on while the monitor itself could take no answer. The tester's monitor was probably held up by [its own backlog](ever-new-roots-flood-monitor.md), which was fixed earlier. This is the other way to the same report.

**Fix.** Debts are timed by the clock that stands while the node's own line is full, as the search's waits are.

**Cost.** A liar is called unproved later by the time for which the monitor's line is full.

The fix's clock can step back a little, and one subtraction did not allow for that. A tester's honest monitors panicked in 4 of 13 runs. It now saturates, which `a_round_in_which_the_clock_has_stepped_back_takes_no_time` in `crates/messages/src/relay/disputes.rs` tests.
