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

No provider shed a caller or a question in either run. With 10,000 nodes, the 112 copies were of a quiet block, and we have not traced them.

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

Header sync has been rebuilt since those runs. One machine holds about 150 nodes with cores to spare, so these need many:

1. Does `home-fleet` still keep every promise at twice the size, with 20,000 real nodes that each stand for 10?
2. What are the waits of a sample whose hosts and servers both have cores to spare?
3. Why did one provider send 112 copies of a block, and to whom?

A rehearsal with 1,680 nodes comes first, with the same roles, densities and links.
