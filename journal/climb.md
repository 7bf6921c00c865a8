# The climb with one budget for the downlink

[The last large run](scale.md#two-hundred-thousand-nodes-again) jammed, and measured its own machines: 108 nodes shared each core, and the tunnels lost a fifth of their packets.

## The questions

One machine holds about 150 nodes with cores to spare, and its processes share one loopback. So these need more:

1. Does [the jam on nine machines](scale.md#the-jam-on-nine-machines) still break promise 2, with the providers' links capped and lossy too? It did 340 times. The old build and the new play it on the same machines.
2. Only if it keeps every promise: does `home-fleet`, with its whole lie and its burst, keep them too? It has the brief's three failures and four bad providers.
3. What are its waits on hosts that are not saturated, and what grows with the fleet?

Every run here has seed 1, `--size small --proofs off` and packets of up to 1,500 bytes, and was played once. **Every wait is void.**

## The jam again

1,728 nodes each stood for 116, on eight machines. From second 43 those were capped at 35 Mbit/s and the servers' at 140, and until second 228 every machine lost 20% of what it sent. Each pair ran on the same machines.

| | 108 to a core: 0.7.0 | `f05f06c9` | 27 to a core: 0.7.0 | `de90255f` |
|---|---|---|---|---|
| Wrong balances, in over 56,000 replies | None | None | None | None |
| **Violations of promise 2** | **346** | **243** | None | None |
| Synced over the whole run | 68% | 69% | 97% | 94% |
| A mean block before any cap, p50 and p99 | 16 and 25 s | 18 and 25 | 3.7 and 10 | 3.8 and 12 |
| The full block | 59 and 228 | 55 and 186 | 11 and 32 | **14 and 42** |
| The reorganisation | 89 and 166 | 84 and 123 | 11 and 28 | **15 and 40** |
| Bought, of 40 | 22 | 37 | 40 | 40 |
| Dials to unheard providers, millions | 13.1 | 6.4 | 4.4 | 4.3 |
| The most that a provider was offered, in and out, Mbit/s | 150 and 132 | 98 and 102 | 66 and 116 | 68 and 71 |

- **The jam on nine machines needs starved processors as well as bad links.** We had blamed the links. With the same links and four times the cores, 0.7.0 keeps every promise too. The servers had eight cores in place of six, and the machines' processors differed.
- Where hosts are starved, the new build halves the dials and buys for most. It still breaks promise 2, so [the bug](bugs/late-heartbeats-jam-the-fleet.md) stays open.
- **Where only the links are bad, the new build was a fifth to two fifths slower.** We suspect QUIC's smaller window, which [cost about as much](the-jam.md) at 20% loss on one machine. [It explains only a part](large-checks.md#the-window-explains-only-part-of-the-jams-slowdown).

We climbed at 25 nodes to a core or so, where the rehearsal had held.

## The brief's three failures

`home-fleet` ran with its whole lie and its burst. The buyers were cut to 40 and 100.

| p50 and p99, seconds | 1,728 nodes for 116 each, `416e955d` | 10,000 for 20 each, `3f01e76a` | Its sample of 80 | Target p99 |
|---|---|---|---|---|
| Machines; nodes to a core | 9; 27 | 60; 25 | 8; 5 | |
| Promises | All held | All held | | |
| Replies checked | 133,922 | 762,232 | | |
| A start from the release | 1.0, 4.9 | 1.1, 4.4 | 1.1, 12 | 30 |
| The liar's block | 1.2, 1.5 | 1.6, **3.0** | 1.2, 1.4 | 2 |
| The full block | 4.0, **5.0** | 5.5, **16** | 2.3, **6.7** | 2 |
| The reorganisation | 4.1, **5.4** | 6.4, **9.9** | 2.9, **6.4** | 2 |
| A purchase. All bought | 0.31, 0.85 | 0.32, **1.2** | | 1 |
| A nap | 1.1, **4.3** | 1.2, **5.2** | 1.3, **3.3** | 3 |
| Six blocks in a burst | 1.4, **1.9** | 1.6, **2.4** | 1.2, **1.6** | 1.2 |
| The wake of all | 0.72, 2.4 | 0.94, **5.7** | 1.7, **19** | 5 |
| The quiet blocks | 1.2, **1.7** | 1.7, **2.6** | 1.3, **1.8** | 1.2 |
| The most that a provider was offered, in and out, Mbit/s | 23, **105** | 16, 57 | | 70 |
| Most copies of a block from one provider | **73** | **112** | | 20 |

No provider shed a caller or a question in either run. We took the 112 copies for a quiet block's, [which was a misreading](#the-copies-were-the-liars).

**Question 3 is still open.** A block reaches all of a machine's nodes at once, so even 25 to a core queue for seconds. The sample's waits are void too, by its own machines or the servers', which carried 14 providers and their full nodes on 16 cores.

### Where the wake's time went

This is the sample's 80 nodes in the wake of all, until both balances. The limit is 0.24 s on cable and 1.07 s on a mobile line, where the medians were 1.46 and 3.71.

| Phase | Half | 90% | Last | Mean ms, up to the 90% | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| First answer | 0.17 | 0.28 | 0.35 | 163 | 13 | 11 | 2 | 10 | 127 |
| Headers | 0.22 | 0.47 | 1.84 | 117 | 10 | 6 | 6 | 6 | 89 |
| First data | 0.31 | 1.24 | 4.50 | 182 | 11 | 15 | 2 | 6 | 148 |
| All data | 1.49 | 4.43 | 19.24 | 1,190 | 124 | 211 | 7 | 71 | 777 |
| Both balances | 1.68 | 4.44 | 19.24 | 60 | 12 | 19 | 1 | 9 | 19 |
| All | | | | 1,715 | 10% | 15% | 1% | 6% | 68% |

The last three were on mobile lines, woke within the first 17 s, and lost their time on the blocks. The sample dials only its own few relays, most of which were still asleep, so it may be worse off than the fleet.

## What the next run needs

- More cores for the servers, so that the sample can be valid.
- A real fleet of 200,000 at 25 to a core would take 8,000 cores. We could borrow 2,048, which is 50,000 nodes.

The runs took 219 core-hours, of which 168 went on the 10,000 nodes.

## The model at 200,000

`liars` ran on `3f01e76a` with 200,000 nodes at the small size, in 57 core-minutes. Every promise held, and its p99 was 2.04 s against a target of 2.

`storm-release` was begun at that size and stopped. It played 196 million events in 17.5 core-minutes, with 4,800 nodes started. At that rate the fleet needs over 12 core-hours, and [about 62 GB](home-storm.md).

## Twenty thousand nodes

One machine holds about 150 nodes with cores to spare, so these need many:

1. Does `home-fleet` still keep every promise with the newest code at twice the size, with 20,000 real nodes that each stand for 10? **Yes.**
2. What are the waits of a sample whose hosts and servers both have cores to spare? **They are still void,** now by time that the hypervisor stole.
3. Why did one provider send 112 copies of a block, and to whom? **In this run it was the liar, and no quiet block.**

We meant to test the fetching of headers in parts. Only the rehearsal had that, since it was taken out before the large run. The large run had `6977e530`, so it lacks the later fixes to header sync and to a monitor's panic. No process panicked.
Both builds had [a patch that only logs](attempts/who-gets-copies.patch). Each run was played once, with seed 1, `--size small --proofs off` and packets of up to 1,500 bytes.

The large run had 118 machines of eight cores: 10 for the servers, 8 for the sample, and 100 with 25 nodes to a core. Its scenario was whole, but for 100 buyers in place of 2,000. The rehearsal's was cut to seven minutes, with 20 buyers and 420 starts.

| p50 and p99, seconds. **Every wait is void** | 1,680 nodes for 119 each, `67df9491` | 20,000 for 10 each, `6977e530` | Its sample of 80 | Target p99 |
|---|---|---|---|---|
| Promises | All held | All held | | |
| Replies checked | 66,394 | 1,522,840 | | |
| A start from the release | 1.9, 12 | 1.1, 4.3 | 1.2, 10 | 30 |
| A mean block | 0.94, **1.3** | 1.4, **2.2** | 1.1, **1.4** | 1.2 |
| The liar's block | 1.1, 1.4 | 1.3, **2.2** | 0.92, 1.4 | 2 |
| The full block | 3.1, **4.1** | 4.8, **12** | 2.6, **4.5** | 2 |
| The reorganisation | 3.5, **5.0** | 5.2, **8.8** | 4.5, **5.5** | 2 |
| A purchase. All bought | 0.30, 0.57 | 0.33, 0.85 | | 1 |
| A nap. The sample had three | 1.1, **3.9** | 1.2, **4.8** | 0.90, 1.2 | 3 |
| Blocks in a burst | 1.0, **1.6** | 1.3, **2.2** | 0.88, **1.5** | 1.2 |
| The wake of all | 0.81, 4.8 | 0.88, **5.6** | 1.7, **20** | 5 |
| The tokens, at a block during the wake | 1.6 at p99 | 1.4, 2.2 | 0.84, 1.6 | 3 |
| The quiet blocks | 1.1, **1.4** | 1.4, **2.2** | 0.78, 1.1 | 1.2 |
| The most that a provider was offered, in and out, Mbit/s | 29, **125** | 14, **73** | | 70 |
| Most copies of a block from one provider | **22** | **246** | | 20 |

No provider shed a caller or a question. Nodes were synced for 99.5% of the large run, and no p99 of the whole fleet is worse than with 10,000 nodes. Two nodes on one crowded machine stood still for 3 s at the full block.

### The copies were the liar's

- **A real run reads a provider's count only at its end, or when the provider is stopped.** The report books that under the event of the moment, which is `quiet` here. The quiet blocks really took 15 copies at most.
- **No honest provider sent over 17 copies of any block,** or was offered over 34 Mbit/s. The 246 copies and the 73 Mbit/s were those of the provider that hides transactions.
- Its 246 copies of one block went to 246 connections from 93 machines, over ten minutes: 229 during the starts and 17 during the naps. Each had been given a member's place, and nine in ten had their last bytes from it within 0.5 s of connecting.
- 5,243 nodes blamed it for false contents. So a newcomer takes a place, asks for a block, catches the lie and leaves the place to the next. The ration does not apply, since the block is no longer new.

The count grows with the arrivals, which fits 112 at half the size. We have no such logs of that run. The rehearsal's 22 were an honest provider's: a block that was mined during the sleep, sent to members as they woke.

### Why the sample is still void

The servers had four cores for each provider or monitor, and the sample had 1.25 nodes to a core. In the large run, our processes never used over 18% of any of those machines for five seconds.
But **the hypervisor stole up to 58% of a server's time over five seconds, and up to 33% of a sample machine's.** The lab takes the worst of those 18 machines in each second, so one bad neighbour voids an event. It found 0.4 to 2.1 s of delay in a block's wait, and 7 s in the wake.

| The rehearsal's sample was void by | What we tried | Result |
|---|---|---|
| Drops: the base chain's machine overran its tunnel with blocks for 14 full nodes | TCP send buffers of 64 KB there | No drops on the servers' or the sample's machines |
| Stolen time, of up to 8% over the run | Fewer, larger machines for the servers. A probe of 12 s chose the quietest 18 of 118 | **It failed.** They had lost at most 0.3% in the probe, and lost 0.4 to 15% in the run |

More cores won't cure that. A valid sample needs machines that nobody shares. Stolen time also shapes the fleet's tail: the full block's median was about 4.3 s on most crowded machines that we looked at, and 12 s on the one that lost 22%.

### Where the time of 20,000 wakes went

This is the whole fleet, until both balances. The limit is two round trips and the blocks' bytes: 0.24 s on cable and 1.07 s on a mobile line. The medians there were 0.85 and 1.77.

| Phase | Half | 90% | 99% | Last | Mean ms, up to the 90% | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| First answer | 0.18 | 0.29 | 0.36 | 1.05 | 176 | 10 | 10 | 3 | 11 | 143 |
| Headers | 0.19 | 0.37 | 0.73 | 1.53 | 35 | 5 | 3 | 3 | 3 | 21 |
| First data | 0.20 | 0.66 | 1.54 | 5.26 | 42 | 3 | 3 | 1 | 2 | 32 |
| All data | 0.87 | 1.87 | 5.42 | 20.00 | 685 | 87 | 200 | 7 | 54 | 337 |
| Both balances | 0.88 | 1.94 | 5.56 | 20.00 | 19 | 5 | 2 | 1 | 2 | 10 |
| All | | | | | 957 | 12% | 23% | 1% | 7% | 57% |
| The sample's 80 alone | 1.71 | 11.36 | 20.00 | 20.00 | 2,376 | 9% | 21% | 0% | 0% | 70% |

**The eight slowest of all 20,000 were in the sample,** and the slowest outside it took 12 s. All eight woke in the first 12 s, behind routers that can't be punched, and waited for blocks with idle cores.
The lab steers the sample's dials to its own few relays, most of which should still have been asleep. So we think that the sample overstates a wake's tail, even on quiet hosts. We did not trace those dials.

The runs took 424 core-hours, of which 380 went on the 20,000 nodes.
