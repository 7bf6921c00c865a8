# snapshot-fetch-never-ends-on-slow-line: on 1 Mbit/s a new node never gets its snapshot

- **State:** open
- **Test:** `tests/open-bugs/lines/snapshot-fetch-never-ends-on-slow-line.py`, which is run by hand
- **Found by:** a model that tested 0.7.0 on slow lines

A new node that lacks `release.snapshot` never gets it on 1 Mbit/s. Everyone else is healthy. After 420 s its line had carried 52 MB, and it had stored 0.4 to 1.0 MB of 12.7, with almost no gain after two minutes. At 2 Mbit/s it finishes, for three to five times the bytes.

**Cause.** It asks for 16 pieces at once (`crates/store/src/limits.rs`), and for the first again every 3 s (`crates/node/src/services/release/fetch.rs`), while it also replays from the genesis. Calls end after 20 s, and later answers are dropped (`crates/protocol/src/net/calls.rs`). Their pieces are asked for again, behind the queue of dead answers. A traced node received 6.9 MB of answers and stored 0.7.

The cure is one budget for the downlink, with deadlines that go by progress. It has not been built.
