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

## Fewer packets

The aim was half of release 0.6.0's CPU for an idle minute and a mean block, and 0.6 for a start. **All three were missed.** The figures are from `scripts/node-cost.py` and a shorter form of it, with 70 to 150 real nodes on three busy cores.
Each is one run, beside its rival. [The book](standby.md) has its own page.

The tables, the roots and the record of the votes had made a mean block dearer since that release: 16.3 ms against 12.0. The profile was still flat.

| Milliseconds | Idle minute | Mean block | Start |
|---|---|---|---|
| All | 28.1 | 17.8 | 326 |
| The network's thread | 27.0 | 11.8 | 164 |
| Of that, statements' signatures | 4.2 | 0.9 | 2 |
| The wallet and its search | 0.1 | 2.2 | 66 |
| The ledger | 0.3 | 1.2 | 38 |
| Saving the votes | 0 | 1.4 | 3 |

| Change | What it gains alone |
|---|---|
| A quiet connection sends a keep-alive after 22 s, unless the whole socket is silent | A relay's idle minute has 200 packets in place of 265 to 310, and a dialable one's 590 in place of 840. The gain in CPU is within the noise, except at dialable relays: 60 to 50 ms |
| An idle turn does not look at each connection's flow | That was 1.3 ms a minute in the profile |
| A relay has a small block pushed whole, and announces none of its slices | With two places at each provider, a mean block fell from 26.9 to 21.3 ms, and from 585 packets to 390. Its median wait fell from 0.75 to 0.65 s |
| A clear uplink is pinged every 80 ms while history flows | A modelled wake had 115 pings a node, each three packets of about 2,000. The gain was not measured |
| A key's entries are sought only if its balance is not zero | That search was 36 ms of a start. A start went from 1.1 times the release's to about 0.9 |

These are modelled waits for a mean block, as p50 and p99 in seconds, with two or four places at each provider:

| | Pulled | Pushed whole |
|---|---|---|
| Home world, 2,500 nodes, two places | 0.48, 0.80 | 0.54, 0.84 |
| The same with four | 0.44, 0.78 | 0.45, 0.82 |
| Two places, while a fifth withhold | 0.56, 1.09 | 0.58, 1.10 |
| `mean-block`, 1,000 nodes | 0.58, 0.76 | 0.52, 0.62 |
| `bad-relays`, 1,000 nodes | 0.67, 1.13 | 0.65, 1.00 |

So pushing is a little slower where one home uplink must carry the block and processors are free, and quicker elsewhere. At 600 nodes, full blocks and reorganisations did not change.

| Not kept | Why |
|---|---|
| Announcements every 100 ms, statements every 80 and acknowledgements after 60 | 22% fewer packets but only 6% less CPU, and the median wait rose from 0.72 to 0.90 s |
| Providers push to their members too | 0.01 s in the model |
| Two feeds of statements in place of three | No slower in the model, but it was not measured on real nodes, and one more liar would delay a block |
| A coarser clock for the lab's line | Not built. It would gain nothing for a laptop, and a full host gathers its wake-ups anyway |

An idle minute is still 260 wake-ups of about 80 µs, and 4 ms of signatures. The pulse makes 55 of those, and the lab's line one for each packet that is sent. Halving it needs a longer lease or rarer heartbeats, and promises rest on both.

## A restore, and a busy wallet

A restore from words derives 52,500 keys. On three busy cores, its call fell from 3.3-3.6 s to 1.6-2.5 s once it used them all. The aim of 1 s needs the far keys to be derived after the reply, and uncounted funds to read as unknown until then. That is not built.

A wallet's memory still grows with each swap. For the benchmark's swaps, which have no witnesses, a heap profile gave 2.4 KB each: 790 bytes in the graph's tables, 450 for the transaction, 410 for its item, 390 for its event and 380 for the rest.
No one part would reach 0.4 KB. That needs final items to leave memory, and the history to be read from the file.

### A table of multiples

Each key adds two multiples of the generator to a point, and the library doubles a point 128 times for each. With a table of 8,160 multiples, each takes 32 additions. In a loop on a busy core, a key took 77 to 91 µs in place of 165 to 190, and the table 70 ms.
So only a batch of 2,000 keys or more gets one, and its 0.5 MB is freed afterwards. Deposit addresses use it too, which was not timed.

`attempts/restore-timing.py` ran release builds in turn, beside `litecoind`, with 12 restores each. The four cores were shared, at a load of over 100 on 32.

| A restore from words | ea6ccd31 | With the table |
|---|---|---|
| The node's CPU | 4.9 to 5.7 s | 2.4 to 2.7 s |
| The call | 3.7 to 4.8 s | 2.4 to 2.9 s |

**The aim of 1 s is not shown.** It was not timed on idle cores. Each of the five chains makes its own table on one thread, which is about a seventh of the CPU that is left (calculated).
Adding points in batches, with one inversion for many, might halve the rest, but it needs field arithmetic of our own.

### What a real swap holds

`heaptrack` listed what a maker's wallet kept after 400 and after 2,000 final fills, signed by two wallets in the tests' world. These are bytes for each further fill, with the room that vectors keep in reserve.

| | Before | After |
|---|---|---|
| The tables of transactions and of spenders | 1,085 | 1,085 |
| The transaction, with its witnesses and spent outputs | 855 | 855 |
| Events | 922 | 338 |
| The item | 370 | 271 |
| The rest | 248 | 248 |
| All | 3,480 | 2,797 |

Each kept event had room for the summary that only replies carry, and each item for four transactions. Events stop growing at 10,000, where their ring now takes 0.9 MB in place of 3.9 (calculated).
**The target of 400 bytes is missed sevenfold.** Dropping a final swap's witnesses would save some, but a deep fork would then leave it unsigned.
