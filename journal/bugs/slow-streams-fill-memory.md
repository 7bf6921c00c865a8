# slow-streams-fill-memory: Slow event streams take a gigabyte within the API's limits

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/work.rs::a_stream_that_is_far_behind_gets_every_event_a_few_at_a_time`
- **Found by:** a model that ran stress tests

500 streams resumed 9,600 events back and read slowly. The node went from 43 MB to 1,087 MB, and a balance call waited 25 s.

**Cause.** Each stream built its whole backlog as one list under the wallet's lock, and had built it once before only to check its cursor.

**Fix.** A stream takes 64 events at a time, and takes more only when its client has read those. Checking a cursor builds none. Streams also queue among themselves, so any other call waits for at most one of them.

**Cost.** A client that falls 10,000 events behind while it reads a backlog now loses its stream, as it would at any other time.
