# risen-round-trip-keeps-small-window: calls stay slow once a short round trip has grown to over a second

- **State:** open
- **Test:** `crates/protocol/tests/rules/long_answers.rs::a_fetch_speeds_up_after_the_round_trip_has_grown_long` is expected to fail
- **Found by:** a model that tried to break a fix

No release had it. This is the rest of [long-round-trip-collapses-calls](long-round-trip-collapses-calls.md). Four new nodes had a round trip of 80 ms at first, and then 1.2 s. Two had under a third of their snapshot after 60 s, where it was whole in 30 s before the budget. All synced, after 53 to 81 MB in place of about 15. No answer was wrong.

**Cause.** `Budget::on_round_trip` keeps the least handshake ever, until the node moves to another line. By reading, one near peer among far ones does the same.

**A fix to try.** Go by the least of recent round trips, or by each host's own.
