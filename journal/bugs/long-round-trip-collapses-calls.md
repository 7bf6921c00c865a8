# long-round-trip-collapses-calls: with a round trip of 1 s or more, calls fall to 30 KB a second

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/long_answers.rs::a_fetch_speeds_up_on_a_quick_line_with_a_long_round_trip`
- **Found by:** a model that tested the downlink's budget before its release

New nodes on 50 Mbit/s with a round trip of 1.2 s, as through Tor, had stored 1 MB of a snapshot of 12.7 after 50 s. Before the budget they were synced after 37 to 43 s. A wallet's wake and restore were slowed too.

**Cause.** Calls could owe what the line carries in one second, and the meter took the flow that this allowed for the line. With a round trip of a second or more, the rate could only fall.

**Fix.** That time is now at least three of the line's least round trip, which the handshakes show. Lines under 333 ms are unchanged. In one real run the four nodes were synced after 48 to 60 s, which is still slower than before the budget, since slow handshakes start the rate at its floor.
The test's fetch took 19.5 s at 1.2 s and 34 s at 2 s, where neither had ended after 100 round trips. The wallet was not measured again.

The round trip is the least to any host since the node last moved. So one near host among far ones brings the old limit back for the far ones. We chose that over a round trip for each callee, which a thin line's own queue would lengthen.
