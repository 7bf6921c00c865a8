# The model at full size on a bad day

## The problem

The model once showed a collapse between 40,000 and 60,000 nodes that no smaller run hinted at. The fixes for bad days had been tried with at most 20,000.
The aim was to run a release, a morning's wakes, a reorganisation, `home-burst` and `late-provider-collapse` with 200,000 nodes in the home world.

Every run here has seed 1. All shared a 32-core machine whose load was between 75 and 600, so a run got about two cores. The same run took from 124 to 156 CPU seconds at different times.

## What a run costs

| Work | Events | Where it was counted |
|---|---|---|
| A node's start | 1,100 | The warm-up of `late-provider-collapse` |
| A mean block, for each node | 350 to 450 | `late-provider-collapse` and `storm-reorg` |
| A reorganisation, for each node | 2,400 | `storm-reorg` |
| A wake after a night | About 25,000 | `storm-wake` |

An event took 7 to 14 µs, and a node holds about 150 KB. So a block costs 200,000 nodes about a quarter of a core-hour. By extrapolation, `storm-wake` and `storm-reorg` need 3 to 6 core-hours,
and `storm-release` over 20. The whole of `home-burst` has 464,000 nodes, and would need about 75 GB.

## Making it cheaper

During a block, half of the time was in the wallet. No other function had over 3% of its own, since every host is cold when its turn comes. The shares below are from the profile; the changes were not timed one by one.

| Share of a block, or bytes of a node | Cause | Change |
|---|---|---|
| 18% | Each of a wallet's keys took a general-purpose SipHash and a binary search in each filter | A table of filled buckets, and the `siphasher` crate. About a third of the cost is left |
| 9% | Asking the ledger about each key built its script on the heap | It is built on the stack |
| 1.6% | The dialler counted a catch-up's flows in every turn | It counts them when it uses the figure |
| A quarter of the nodes' allocations | The scheduler drew from sets of slices that fitted whole | It draws only from larger ones |
| 14 KB | B-tree nodes have room for eleven values, and four tables had large values | The values are boxed |
| 3% | The model hashed headers again, and worked out the wallet's deadlines in every turn | It reads the hashes that it has, and keeps the deadlines |

All but the last are in the product. `storm-reorg` at 300 and 2,000 nodes and `storm-wake` at 500 gave the same report, byte for byte, before and after.

| `storm-reorg`, 2,000 nodes, one thread | CPU seconds | Before, at about the same time |
|---|---|---|
| Most of the changes, with thin LTO and `target-cpu=native` | 115 | 124 and 139, at other times |
| All of them, and also mimalloc and a profile-guided build | 105 | 156, side by side |

That is a factor of 1.5 at best, in one pair of runs, and part of it is the compiler's. I had hoped for 3. The default build keeps its settings, and the peak memory of that run did not fall by a measurable amount.
What remains is spread over the scheduler, the dialler and the search, each of which looks at all its peers or providers again after every input.

**A wrong guess.** A small `home-burst` passed 6 GB, and I took that for a leak in the catch-up. The scenario cuts a provider's power, so each of up to 2,000 nodes gets a real store.

## A second pass, after the index's tables

At 7e3ba128, 10,000 nodes of `storm-reorg` held 7.0 GB, which would be over 120 GB at full size. A heap profile of 250 nodes and CPU profiles of 300 and 1,000 named these causes. All the changes are in the product.
Each gain is that part's share of one profile. The machine was crowded, so the changes were not timed one by one.

| Cause | Change | Before | After |
|---|---|---|---|
| The cache of objects copied each one, which undid the model's sharing | A decoded reply already owns its bytes | 194 KB a node | None |
| It kept each object's links, at several times its size | They are read again when needed | 76 KB a node | None |
| The search hashed and sorted all of a wallet's keys several times a block | The key chain keeps the list | 7.7% of `storm-reorg` | Under 0.5% |
| A block's table is decoded three times, and each key was sought in all of it | One word gives an entry, and each search starts where the last ended | 8.2% of `storm-reorg` | About 3.3% |
| The scheduler matched its table after each of a run's blocks, and counted every run's parts for each peer | It matches in strides, keeps the totals, and skips runs that are asked for in full | 43% of `storm-release` | With the two rows above, the whole run fell from 141 to 90 CPU seconds |
| It ran at every `Have` | It runs only if the slices are missing | 15% of `storm-reorg`, for the whole scheduler | No gain that a profile shows |

The last row was a wrong guess: a pass is dear only while slices are missing. Stepping over the rows that runs stand for also gained less than the noise.
Resting the scheduler for 25 ms was not taken, since a prototype made a cable line's catch-up 5% slower. Skipping the dialler after block data needs a flag, and would save about 5%. The search's poll is still a fifth of `storm-reorg`, and has no hot spot.

These are single runs at the small size, with seed 1. Every promise held. The first three came before the two changes to memory.

| Scenario | Nodes | p99, in seconds | CPU a node | Peak memory |
|---|---|---|---|---|
| `storm-reorg` | 10,000 | **2.10**, against 2 | 66 ms | 7.0 GB |
| `all-wake` | 10,000 | 3.90, against 5; a block 0.88 | 48 ms | 5.8 GB |
| `storm-wake` | 10,000 | **4.7, 5.8, 13.2**, against 2.8, 4.6, 11 | 69 ms | 7.4 GB |
| `storm-reorg` | 3,000 | 1.94 | 52 ms | 1.6 GB |
| `home-burst`, shared stores | 2,500 | A nap 2.26, against 4; a block 0.80 | 53 ms | 1.7 GB |
| `liars` | 3,000 | 0.91 | 15 ms | 1.1 GB |
| `storm-release` | 1,000 | **21.8, 23.2, 37.6**, against 12, 15, 30 | 220 ms | 3.2 GB |

Events for each node of `storm-reorg` were 6,400 at 1,000 nodes and 6,560 at 10,000, so the work grows as the fleet does. Its wait grew from 1.77 to 2.10 s. A node now takes about 300 KB.
By calculation, 32 cores need about 9 minutes for `storm-reorg` with 200,000 nodes, 16 for `home-burst` and 50 for `storm-release`, in whose hour the blocks cost as much as the catch-ups. The aims were 5, 9 and 20.

## Results

No run had a wrong balance or broke a promise. Waits are p99, in seconds. The burst and the wakes ran with `--size full`, so they had the full rates of arrival for a shorter time.

| Scenario | Nodes | Commit | Waits | Copies | Wall, CPU, memory |
|---|---|---|---|---|---|
| `late-provider-collapse` | 10,000 | 7a6e1aa4 | Block 1.24, nap 1.84 | 14.9 | 5 min, 4 min, 1.9 GB |
| The same | **200,000** | 4a23ba3a | Block 1.33, against 1.5; nap 2.00 | 15.8 | 57 min, 98 min, 30 GB |
| `home-burst`, 15 s of arrivals | 30,000 | 4a23ba3a's logic | Nap 2.40, against 4; block 1.18; night 6.2, 6.8, 14.6 on cable, DSL and mobile | 16.5 | 36 min, 50 min, 11 GB |
| `storm-wake`, 14 s of arrivals | 15,000 | 7c68ccc4 | Night **12.6, 14.5, 19.5**, against 2.8, 4.6, 11; block 0.90 | 16.4 | 7 min, 10 min, 6.5 GB |
| `storm-release`, its first 18 s, small ledger | 1,000 | 45777aa8 | **21.1, 22.7, 37.4**, against 12, 15, 30 | 16.0 | 3 min, 5 min, 3.5 GB |

Only `late-provider-collapse` and [`storm-wake`](#a-mondays-wakes) have finished at full size. The release's row has just the first arrivals on a cold network, whom no relay can help yet.

With a late provider, the busiest provider sent 0.6 Mbit/s at 10,000 nodes and 1.0 at 200,000, and received 0.1 and 0.8. So its load does grow a little with the fleet.
In the burst, the busiest second of any provider's 100 Mbit/s line was 69 Mbit out and 58 in.

### A Monday's wakes

In `storm-wake` one provider answers no wallet, so every waking wallet needs an opening from another. [Providers ration those](unhelpful-providers.md) to 4 MB/s each, and 110 wakes a second use all of that.

| Night wakes | Commit | Median, both totals | Median, tokens | Cable p99 |
|---|---|---|---|---|
| 1.1 a second, 500 nodes, small ledger | 4a23ba3a | 2.3 | 2.2 | 2.9 |
| 110 a second for 14 s, 15,000 nodes, full ledger | 7c68ccc4 | **9.5** | 2.2 | 12.6 |
| 110 a second for 45 s, 10,000 nodes, small ledger | 45777aa8 | 3.8 | 2.4 | 8.2 |
| The same, with that provider stopped instead | 45777aa8 | 2.4 | 2.4 | 7.2 |

I expected the longer run to show a queue that keeps growing, and it did not. Its helpers sent about 0.4 MB for each wake, which is just what the ration allows. In the full world they sent about 0.6 MB.
The two runs also differ in their commits, so only a long run in the full world could settle it.

**That run collapsed.** With 200,000 nodes at 45777aa8, 5,911 of the 20,000 waking nodes had no base-coin total when it ended, and the median wait was 93 s. Tokens took 3.6 s at the median and 33 s at the p99.
Every promise held. It took 51 minutes and 38 GB. It had 1,892 rollbacks with no reorganisation, and [a later run](#rollbacks-with-no-reorganisation) shows the likely cause.
[Openings have since been halved](unhelpful-providers.md), which ended the queue in a small run at the same load for each helper. The full size has not been run again.

### The slow tail of a crowd

In the last row above, with no opening at all, the slowest hundredth of cable nodes took three times the median. The burst had the same tail. I had kept the full rate of arrivals to load the providers fully,
and overlooked that a smaller fleet has fewer relays to serve them. These runs of `storm-wake` vary the rate and the fleet apart. Each has the small ledger, and stops the provider that would answer no wallet.

| Wakes a second | Nodes awake before | Wakes a second for each 1,000 of them | Cable: median, p99 and longest | Fibre: longest |
|---|---|---|---|---|
| 11 for 45 s | 3,500 | 3 | 2.1, 3.2, 3.7 | 2.0 |
| 110 for 4.5 s | 19,500 | 6 | 2.2, 3.3, 3.4 | 1.9 |
| 11 for 45 s | 500 | 22 | 2.3, 3.8, **6.3** | **6.0** |
| 110 for 45 s, the run above | 5,000 | 22 | 2.1, **7.2**, **10.2** | **7.0** |
| 110 for 4.5 s | 3,500 | 31 | 2.5, 4.3, 4.8 | 3.7 |

**The tail follows the arrivals for each relay, and not the rate.** A night is about 12 MB, so 110 wakes a second take over 10 Gbit/s. The 500 dialable relays among 5,000 nodes have about 15 Gbit/s in all.
Every node begins with those, and three in ten can use no others. I traced one of the slowest nodes in each of four small, crowded runs whose downlinks were all fast. Each had a `random-ports` router.
It had its headers within 0.3 s, and then waited on dialable relays, many of which asked it to move.

The full `storm-wake` has 0.6 wakes a second for each 1,000 nodes, so I changed nothing. Two doubts remain. Each new run has only 250 cable wakes, and none of them reached a p99 of 7 s, so the older run may have had a second cause.
And with relays to spare the p99 is still 3.2 s, against a target of 2.8.

### A new dissenter

A provider that begins to dissent [holds back two blocks](false-dissents.md). With blocks 63 s apart, as in `storm-reorg`, the second comes over a minute into the bad day, and its p99 is 65 s at 300 nodes and 67 s at 50,000. The reorganisation of that larger run, at 7c68ccc4, took 1.93 s.
The `day-` scenarios mine those blocks closer together, and don't time the second. Wallets also ask relays for addenda all that while, which made 50,000 nodes handle about 15 times their idle events.

## The storms with the gate

These ran at eddf1f28 with the full ledger and seed 1.

| Scenario | Nodes | Result | Wall, memory |
|---|---|---|---|
| `storm-reorg` | 50,000 | Every promise held. After the reorganisation the tokens' p99 was 1.94 s, and that of both totals **48 s** | 45 min, 14 GB |
| The same at e5288766, with [a fix](bugs/fork-sends-every-wallet-to-a-dissenter.md) | 50,000 | Every promise held. The p99 of both totals was 5.2 s | 37 min |
| `storm-release`, its first 71 s | 4,000 | Every promise held. The p99 was **20, 22 and 35 s** on cable, DSL and mobile | 19 min, about 6 GB |
| `storm-wake` | 200,000 | **Stopped after 223 of its 248 s, so its promises were not judged.** Of the 17,339 nodes that had woken, 1,242 were not yet ready. That queue was about 400 before each block, and grew to over 1,000 after it | Over 80 min, 37 GB |
| The same at 4dbae206, to its end | 200,000 | Every promise held over 1,140,744 replies, and all 20,000 wakes ended. Their p99 was **17, 27 and 59 s** on cable, DSL and mobile, against 2.8, 4.6 and 11. There were 1,973 rollbacks | 75 min |

### Rollbacks with no reorganisation

That run of `storm-wake` printed each rollback's cause, and each dispute that ran out of time. Its 1,328 rollbacks all went back below run proofs, and there were exactly as many forfeits. All of those were by the provider that signs false ledger hashes.
A node [takes its night again without proofs](../docs/spec/disputes.md#what-the-node-shows-meanwhile) after a forfeit, which is [N30](bugs/N30.md).
They came in bursts after two blocks, when that provider's line was probably full. With the providers on 1 Mbit/s, 200 wakes give 137 such forfeits and 137 rollbacks.
A later trace of another storm found [a likelier cause](home-storm.md#each-block-starts-a-rush-of-disputes) than the line.

## The reorganisation at 200,000

`storm-reorg` ran to its end once, at the full size with seed 1, on bb170051. It had only the idle time of a busy machine, and took 37 minutes, 4.5 core-hours and 75 GB for 1.24 billion events.
Every promise held over 2,201,661 replies. The reorganisation took 1.47 s at the median and **2.27 s** at the p99, against a target of 2. The tokens alone took 1.94 s. A provider sent at most 16.6 copies of a block.

Two blocks each waited 64 s behind the new dissenter. The busiest provider's line was offered up to 283 Mbit/s during the first, when nearly all calls were probes and dials of unheard providers.
The last three modelled seconds, which hold the reorganisation, were two fifths of the events. A short profile there had the download scheduler on top.

## The wake and the liars at 200,000

These are single runs of `ea6ccd31` with seed 1. **Every promise held in each.** At idle priority on the shared machine, `all-wake` got 0.6 cores and was a quarter through its warm-up after 15 minutes, so we gave that up.
All but `home-burst` ran on one borrowed machine of 32 cores and 63 GB, for 31,000 core-seconds in all. That did not stretch to the full fleet for the other three.

| Scenario | Nodes, size | Median | p99 | Target | Longest | Cost |
|---|---|---|---|---|---|---|
| `all-wake` | **200,000**, small | 0.93 | **5.6** | 5 | 16.9 | 10 min, 3.2 core-hours, over 50 GB |
| A block during it | | 0.85 | 1.18 | 3 | 2.5 | |
| `liars` | **200,000**, small | 1.66 | **2.10** | 2 | 2.5 | 3 min, 1 core-hour, over 25 GB |
| `storm-wake` | 40,000, full | 2.1, 4.2, 11.5 | **3.2, 5.5, 12.1** | 2.8, 4.6, 11 | 12.6 | 2.5 min, 0.5 core-hours |
| `home-burst`, a nap | 25,000, full | 1.34 | 3.1 | 4 | 4.7 | 18 min on the shared machine, 0.4 core-hours, 10 GB |
| A block during it | | 0.59 | 1.52 | 2.2 | 12.0 | |
| `storm-release` | 5,000, small | 9.2, 12.7, 30.6 | **43, 74, 41** | 12, 15, 30 | 173 | 2.5 min, 0.3 core-hours |

Three figures are for cable, DSL and mobile lines. The small size has a ledger of 50,000 or 200,000 entries. Its `all-wake` sleeps through ten blocks in 70 s, and its `liars` has a block every 5 s.

- **`all-wake`'s tail is there at every size:** the p99 was 3.5 s with 2,000 nodes, 4.3 with 8,000 and 5.6 with 200,000. [The slowest wait for blocks](where-the-time-goes.md#200000-modelled-nodes). A provider sent up to 464 copies of one block, against the usual 20.
  In its first ten seconds each honest provider sent 65 to 71 Mbit/s, and none received over 16.
- **Only the stopped and the hung provider were swamped.** They were offered up to 199 and 283 Mbit/s, when the fleet first missed them. The report's busiest line is theirs, and probably was in `storm-reorg` too.
- **`liars` slows with the fleet,** from 0.91 s with 3,000 nodes on an earlier build. Even its median is 1.66 s, of which 1.5 pass between the header and the last of the data. One honest provider feeds everybody there, with 16.6 copies.
- **`storm-wake` no longer queues at 110 wakes a second,** where its p99 was once 17, 27 and 59 s. But these arrivals lasted 36 s, and the old queue took minutes to grow.
- `home-burst` had its full rate of 1,100 arrivals a second, but for only 13 s, beside 10,800 awake nodes and with shared stores. Its nights took 4.8, 5.6 and 12.0 s.
- **`storm-release` got worse with its size.** With 1,000 nodes the p99 was 22, 23 and 38 s. Here arrivals last 89 s, and every honest provider's uplink was still full 40 s after the last. The slowest hundredth spent 79 s between its first and last data, and nodes without UDP had a p99 of 129 s.
  There were 59 rollbacks with no reorganisation. [The rollbacks proved to be the cause](home-storm.md#what-stands-in-the-way-at-5000-nodes) of that tail, and not the storm's length.
