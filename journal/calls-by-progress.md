# Calls that go by progress

## The problem

A service's call ended after a fixed 20 s. Its answer was one message of up to 4.8 MB, a late one was dropped, and no call could be withdrawn. On 1 Mbit/s a new node asked for 16 pieces of a snapshot at once, beside its replay from the genesis.
The pieces needed more than 20 s, so it dropped them and asked again. After 420 s it had stored 1 MB of 12.7, and its line had carried 52 MB. [The bug](bugs/snapshot-fetch-never-ends-on-slow-line.md) has the trace.

A connection is one ordered stream. Cutting an answer into parts makes progress visible, but a heartbeat still waits behind every part that the host has given to its socket, and a withdrawal can't take those back.

## The design

The caller pulls. An `Ask` has a window, the answer comes in parts of 4,000 bytes, and `More` raises the window. [The spec](../docs/spec/swarm.md#calls) has the rules.

| Option | Verdict |
|---|---|
| **The caller grants bytes** | Chosen. Only the caller knows its line, and what else is on it. A withdrawal wastes one window at most |
| The host paces by what its socket takes | Not built. The socket takes at least 256 KB, which is 16 s on 128 kbit/s |
| A QUIC stream for each call | Not built. TCP has none, and the line's queue would be as long |
| The budget's lateness for each peer | Not enough. A host could sit on one call while it answers others, and a relay that is fetching would make its other calls late. Each call has its own clock, with the budget's pace and its excuse for a full line |

## What each step gained

The ladder is `crates/protocol/tests/rules/long_answers.rs`. It joins real machines by a line that their connections share packet by packet, with a round trip of 80 ms. It has no congestion control, and a loss holds a connection up for a round trip.
A fetcher keeps 16 pieces of 128 KiB asked, and a short call goes to one of the same hosts every second. These figures are for 128 kbit/s and honest hosts, where the bytes need 262 s.

| Step | Fetch, s | The slowest short call, s |
|---|---|---|
| Whole answers and a fixed 20 s | Unfinished at 317 | |
| Parts, with the budget's room as the window | | Failed. An unmeasured line has a budget of 1 MB, which is a minute |
| Also a first window of 256 KB, and each call's window by its own pace | 281 to 289 | 6.3 to 7.5, and 10.2 on 1 Mbit/s |
| One second of the line in place of the budget's four, half of it for a call | 285 to 294 | 2.5. But with half of the hosts silent or trickling, 15% of the bytes or more were missing at 348 s |
| At least 32 KB, and a quarter of it for a call (kept) | 283 to 291 | 4.8, and 1.8 on 1 Mbit/s |

With half of the hosts silent or trickling, the kept design takes 1.4 times the line's time on 128 kbit/s and 1.1 times on 1 Mbit/s, for at most 1.23 copies. On 300 Mbit/s that crowd takes 12 to 15 s where honest hosts take 1 s, because the test's fetcher keeps returning to them.

The real script has three new nodes on 1 Mbit/s, where the snapshot needs 101 s. The machine's load was between 70 and 200, and these were debug builds.

| Step | Synced after, s | Carried, MB |
|---|---|---|
| Before | Never | 52 in 420 s |
| Pulled answers alone. The replay still took three quarters of the line | 414 for two nodes; the third had its snapshot but was not synced at 420 | 51 |
| With the budget for blocks, and the replay held once whole pieces come | 137, one node | 17 |
| With the replay held from the first call (kept) | 127 to 138 | 16 to 17 |

We did not run the budget without the hold. The next table gives the seconds until the snapshot was whole, and all the megabytes that the line had carried by then, for one node each.

| Mbit/s | The line's time | Held once whole pieces come | Held from the first call (kept) |
|---|---|---|---|
| 0.128 | 792 | 1,157, 18.5 | Nothing stored after 500 s |
| 0.3 | 338 | 436, 16.3 | 396, 14.8 |
| 1 | 101 | 121, 15.0 | 121, 15.0 |
| 2 | 51 | 61, 15.1 | 57, 14.0 |

On 100 Mbit/s, six nodes in two alternating runs took 2.6 to 3.0 s and 13.5 to 14.6 MB. The release build from before took 2.5 to 3.2 s and 14.1 to 16.1 MB.

## Wrong guesses, and what we found on the way

- **A host closed a visitor whose answer was still in the socket,** after 10 s without a message. It now allows for the slowest line to carry what it has sent.
- **Prompt calls shared one room at first.** Four signers that stalled in a doubted block could then have held up the honest one. A prompt call now goes only by its own callee's pace.
- **Eight tricklers make a fast line look slow and full.** A bulk call of 1 MB then took 9.6 s. Each urgency may now always have one request out, which shows the line's true rate.
- **Each part of a snapshot held the replay at first.** A liar could have sent parts for ever and never a piece. Only whole pieces count now, and only while most are true.
- **We blamed the replay for the slow start on 128 kbit/s.** Holding it from the first call did not cure that. After nine minutes that node had no header beyond the genesis, had made 280 connections, and was receiving long messages. It seems to have been asking for the same headers again and again, and dropping the late ones.
  With late batches of headers kept, three nodes had stored 0.5, 2.2 and 2.5 MB after 252 s, where both earlier ones had nothing. We stopped that run there. So no real run on 128 kbit/s has met the target of 1.3 times the bytes.
- **One second of the line is too little on a long one.** The ladder had only a round trip of 80 ms, and [at 1.2 s the rate fell to its floor](bugs/long-round-trip-collapses-calls.md).
- **A window of 0 made a host keep any number of short answers,** and each `More` searched them all. Short answers now always go whole, and long ones have an index.

## What it costs

- Each 4,000 bytes have about 15 of message header, and each part is a message to decode. We did not measure the processor time.
- An answer that is longer than its first window takes one more round trip. The window is 64 KB for a prompt call. For others it is twice the guess or 64 KB, within a quarter of a second of the line, which is 62 KB until the line is measured.
- A host may hold 16 MB more, of answers that wait for their callers, for up to 120 s.
- A host that trickles 2 KB a second keeps a call open for up to four times the guessed length, though the call is late and others are asked. A call with no guess lasts 20 s, and twice the time that the line needs for what comes.
- A withheld snapshot holds the replay once, for the time of 1.5 MB. If every relay sends true pieces slowly, the node takes its line for a slow one [until the replay's next trial](bugs/snapshot-holds-quicker-replay.md).
