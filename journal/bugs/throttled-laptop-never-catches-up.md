# throttled-laptop-never-catches-up: on 128 kbit/s a laptop never catches up, and expels honest peers

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/swarm/ladder.rs::a_clean_line_is_kept_full_and_a_slow_one_by_few_relays_at_a_time`, `crates/protocol/tests/rules/shares.rs::history_begins_in_pieces_that_the_slowest_line_carries_in_a_quarter_of_a_second`
- **Found by:** a model that tested 0.7.0 on slow lines

A laptop on 128 kbit/s returned after 36 mean blocks, which are four minutes of its line. After 546 s the line had carried 8.7 MB, and it had applied 0 to 8 blocks while 8 more were mined. It had expelled over 100 honest peers.

**Cause.** Every supplier was asked for at least one whole bundle, however full the line. Only a finished message counted as delivery, so after 20 s each was expelled and its bytes were lost. Rescues added more flows, and every slow dial started another.

**Fix.** [One budget for the downlink](../downlink-budget.md), with deadlines that go by progress, short pieces and fewer dials. The same laptops are synced after 294 to 332 s, and their lines carry 4.8 to 5.2 MB.
