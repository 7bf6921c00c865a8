# risen-round-trip-keeps-small-window: calls stay slow once a short round trip has grown to over a second

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/long_answers.rs::a_fetch_speeds_up_after_the_round_trip_has_grown_long`
- **Found by:** a model that tried to break a fix

No release had it. This is the rest of [long-round-trip-collapses-calls](long-round-trip-collapses-calls.md). Four new nodes had a round trip of 80 ms at first, and then 1.2 s. Two had under a third of their snapshot after 60 s, where it was whole in 30 s before the budget. All synced, after 53 to 81 MB in place of about 15. No answer was wrong.

**Cause.** The budget kept the least handshake ever, until the node moved to another line. One near peer among far ones did the same.

**Fix.** Calls that wait long [sound the line](../../docs/spec/swarm.md#calls): they let it run empty, and time one byte from each callee. No single callee decides the result. It changes no peer's deadline, and is dropped unless it brings more speed.

The test's fetch took 758 s without the fix, and takes under 60 with it. The tester's real runs were not repeated.
A round trip that grows in the middle of a fetch on 10 Mbit/s did not collapse the calls in that test's world, so `a_fetch_recovers_from_a_round_trip_that_grows_while_it_runs` passes without the fix too. There, 52 MB take 104 s in place of 123 at 2 s, but 65 in place of 61 at 1.2 s.

We ruled out two simpler ways on paper. The least of recent waits includes the node's own queue, so on a thin line the window would triple in each round. Subtracting the time of the bytes ahead always leaves zero, since the rate is measured by those same bytes.

**Cost.** A line that calls fill stands idle for about a round trip, once, and again whenever its rate halves. Callees that stall a sounding can pause the calls for 6 s in 36, but not the prompt ones. A node with one callee, or with blocks on its way, does not sound.
