# snapshot-fetch-never-ends-on-slow-line: on 1 Mbit/s a new node never gets its snapshot

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/long_answers.rs::a_fetch_takes_little_more_than_its_line_needs_whatever_the_line_and_the_hosts`
- **Found by:** a model that tested 0.7.0 on slow lines

A new node that lacked `release.snapshot` never got it on 1 Mbit/s. Everyone else was healthy. After 420 s its line had carried 52 MB, and it had stored 0.4 to 1.0 MB of 12.7, with almost no gain after two minutes. At 2 Mbit/s it finished, for three to five times the bytes.

**Cause.** It asked for 16 pieces at once, and for the first again every 3 s, while it also replayed from the genesis. Calls ended after 20 s, and later answers were dropped. Their pieces were asked for again, behind the queue of dead answers. A traced node received 6.9 MB of answers and stored 0.7.

**Fix.** A caller pulls a long answer in parts as its line has room, and a call is late or fails only for lack of progress. The replay asks for no blocks while the snapshot flows, which `swarm/catching_up.rs` tests. The node now has its snapshot after 121 s and 15 MB. [The design](../calls-by-progress.md) has the other lines' figures, and what is still unproved on 128 kbit/s.
