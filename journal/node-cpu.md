# A node's CPU for messages

This is about the path from a socket to the protocol. [push-and-pull.md](push-and-pull.md) is about the number of messages.
[reorganisation-cost.md](reorganisation-cost.md) is about the ledger's share.

## The problem

With 2,000 nodes on 32 cores, a second of waiting buys each node 16 ms of CPU. At commit 6797338 a node spent 14 ms on a
mean block, 54 ms on a full one, 65 ms on `reorg-storm` and 236 ms on `reorg-storm-full`, and the last three missed their targets.

An earlier look had called the profile flat. It is flat by function, but not by cause. The network thread had 65 to 80%
of the time, and ran for 100 to 150 µs each time that it woke, whether for 70 bytes or 15 KB. It always woke on a cold
core, so the cost followed the amount of code and data that a wake-up touched. For one block, under a fifth of it went on hashes and signatures.

## Method

The figures are milliseconds of CPU for one node and one event, user and kernel, from each process's CPU clock and
`schedstat`. `perf record -a` split them up; attached to the processes, it would add timer work to each switch. The scenarios
were the standard ones with the pauses cut, at 90 to 200 nodes.

The machine was shared, at a load of 30 to 200, and one build's figure moved by a third from one run to the next. So the
two sides of a comparison ran **at the same time on the same cores**. Each is a single run, and under 5% means nothing.

## What was kept

| Change | Measured on | Before | After |
|---|---|---|---|
| One turn for all connections (94a967d), and a leaner shaped line (a765869) | Network thread, mean block: a relay, a leaf | 20.1, 5.2 | 12.2, 4.4 |
| | The same, a relay in a full block | 49.3 | 36.7 |
| One address layout for the lab's processes (deff9c2) | Whole node, full block | 42.3 | 36.7 |
| No trimming under 10 MB (c3d69d4) | Whole node, mean block | 8.5 | 7.2 |
| | Page faults of a leaf, mean and full block | 149, 1,008 | 20, 232 |
| Fewer announcements, requests in batches, and a 30 ms upload burst | Writes and network thread, `reorg-storm` | 295, 30.7 | 150, about 21 |

**One turn.** Each connection had a task. A message woke that task, which woke the session, which woke the task again to
write, and each frame and each write set a timer. Now a socket's waker only puts its id on a list (`driver/bells.rs`). The session
reads the sockets on that list, runs the machine once, and writes. Frames are decoded inside the TLS buffer, and one sweep
a second finds stalled peers, so those time-outs can be up to 2 s late. The runtime's budget no longer keeps a flood in check;
limits on a turn's sockets, frames and bytes do.

**The shaped line** read every socket until it was refused, which was 45% of all reads, and woke its timer task at each
write. Its rules for speed and delay are unchanged, and 2 s of bytes take 2.004 to 2.013 s.

**One address layout.** The guess was that 19 MB of code on 4 KB pages missed the TLB. Huge pages gave little, and turning off
address randomisation gave an eighth. We take that for branch prediction, which goes by address, but the machine had no
counters to confirm it. This makes a crowded host cheaper and does nothing for a laptop, so only the lab does it.

**No trimming** has a price: after full blocks a node rests at 9 to 10 MB, where it fell back to 3.5.

**Writes** are what counts: about 70 µs each for both ends together, with little more for further messages in the same one.
Announcements were 60 of a node's 140 writes in a full block. The window for a busy peer was one slice, so batching ended just when
CPU ran short. That row came from trial settings, and led to pushing every slice to leaves.

## What was not

All of these were switches or throwaway patches.

| Option | Result |
|---|---|
| Fat link-time optimisation with one code unit | 9.2 to 8.8 for a mean block. The build took 7 minutes instead of 5 |
| Code on huge pages | 9.8 to 9.3. It needs a linker flag, and a page cache that happens to hold the file in large pieces |
| The heap on huge pages | No faults left, but a relay's time rose from 51 to 64, and memory to 15.8 MB |
| mimalloc | 32.3 to 35.6 for a full block, and 24 MB |
| jemalloc with one arena | 32.3 to 31.0, and 16.7 MB, which is over the limit |
| 2 ms of timer slack | 9.2 to 8.8 |
| `ed25519-dalek` 3 | 45 µs a signature, as before. Its IFMA code needs a build for one CPU. Signatures are 0.9 ms of a block |
| A leaf sleeps for 40 ms after each slice, so that more gather | Half the wake-ups, and 3 to 5 ms off a reorganisation. But waits rose by up to 0.5 s where CPU was not short |
| `SCHED_BATCH` for every node | No change in CPU beyond the noise, and waits moved both ways |

Tokio's timer wheel wakes once more for a deadline beyond its current 64 ms, which nearly doubles an idle node's wake-ups. A
`timerfd` would avoid that, on Linux alone. An idle node cost 0.37 ms a second, so it was [built only later](wake-ups.md).

## Everything together

Commit 6797338 against 05da4d4, which also has the ledger's and the swarm's changes. The totals include the work that a node now
puts off until after the wait. There were 130 nodes, and 100 for the last row.

| | Whole node | Network thread of a relay | Of a leaf |
|---|---|---|---|
| A mean block | 12.0 to 7.9 | 17.7 to 10.6 | 6.3 to 4.3 |
| A full block | 43.7 to 22.1 | 62 to 24 | 21 to 9.1 |
| `reorg-storm` | 72 to 36 | 113 to 39 | 47 to 15 |
| `reorg-storm-full` | 251 to 153 | 290 to 104 | 149 to 36 |

The aim was half, which the first and last rows miss. An earlier try at the last row, on too few cores, gave 166 for the new
build, and the old one did not finish within the time sampled.

## At 2,000 nodes

One run each with seed 7301, on a 32-core machine that ran nothing else. Every promise held.
The figures are p99 waits in seconds.

| In the order run | `reorg-storm` | `full-block` | `reorg-storm-full` |
|---|---|---|---|
| Target | 3 | 3 | 6 |
| 6797338 | 6.21 | not run | not run |
| **bfa4279** | 1.97 | 2.16 | 8.96, missed |
| The same, with sleeping leaves | 2.04 | 2.14 | 6.37, missed |
| The same, with `SCHED_BATCH` | 2.35 | 2.11 | 5.73 |

The last column is no evidence for either variant. The plain run was the first to touch much of the virtual machine's memory,
and its host counted 18% more CPU than for the other two. All three saturated the machine in that scenario.

Three seeds of all seven scenarios, before and after this work and the swarm's, gave these ranges of p99. Only the later runs
followed an untimed one that touched the machine's memory, which may be part of the gain in `reorg-storm-full`.

| | `mean-block` | `liars` | `wake` | `release-storm` | `full-block` | `reorg-storm` | `reorg-storm-full` |
|---|---|---|---|---|---|---|---|
| 4f1aac0, seeds 7301 to 7303 | 1.01-1.14 | 1.22-1.58 | 4.93-5.09 | 13.8-15.4 | 3.12-3.55, missed | 4.16-5.15, missed | 27.2-33.6, missed |
| e524664, seeds 8101 to 8103 | 0.63-0.66 | 0.90-1.26 | 4.70-4.80 | 9.47-10.2 | 2.11-2.17 | 2.01 | 5.15-5.57 |

In `reorg-storm-full`, private memory fell from 29.6 to 14.5 MB, and the time at 90% CPU or more from 22-25 s to 4-5 s.
