# slow-streams-fill-memory: Slow event streams take a gigabyte within the API's limits

- **State:** open
- **Test:** `tests/open-bugs/slow-streams-fill-memory.py`
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** A5 (512 connections) and A19 (a stream resumes among the last 10,000 events), with W10 (`balance` waits at most 1.5 s).

**Steps.** Make 9,600 events by re-pricing a ladder of 64 quotes 150 times. Open 500 streams with the token, each from the cursor before those events, and read slowly. The control resumes at the newest event.

**Got.** The node goes from 43 MB to 1,087 MB, and keeps that until the clients read or leave. A balance call waits about 25 s. The control takes 52 MB and no time.
Only holders of the token can cause it.

**How often.** Every run.

**Cause.** Each stream builds its whole backlog as one list, about 2 MB, under the wallet's lock (`crates/node/src/wallet/events.rs:69`, `crates/wallet/src/events.rs:126`). It has already built that list once, only to check the cursor (`crates/node/src/wallet/events.rs:62`).
