# Where the time goes

The main job: a laptop wakes after ten blocks, gets a verified ledger and both balances, and buys. Its wait ends when the swap is in a miner's mempool.
One command plays it with real processes, and writes the tables to `out/phases.md`:

```sh
kestrel lab run scenarios/nap-and-buy.toml --out out --nodes 100
```

**The full size is 200,000 nodes, and no real run here has it.** The machines that we could still borrow came to 23 core-hours, and the last real run of that size took 870.

## How it is counted

A node's own process reads its CPU time, its bytes, its time in `fsync` and its threads' time in run queues at the end of each phase. The runner adds the moments of both balances, of the preview and of the mempool.
Bytes count at the line's full speed, in the busier direction. These four overlap, so they fill a phase in that order, and what is left is the least *waiting* that there was. *Queued* is the test machine's share: a laptop has cores to spare.

**The limit** is one round trip to a provider for a handshake, one to ask for the blocks, their bytes at the line's full speed, and half a trip for the swap. It allows nothing for loss, slow start or computing.
It also takes the blocks from a provider, where 200,000 nodes must find relays. Counting the trips that today's protocol makes gives 0.52 s on cable and 1.56 s on a mobile line.

## 1,000 real nodes

This is `ea6ccd31` with seed 1, on four borrowed machines with 30 cores in all. It has 1,200 wakes, at 15 a second. Every promise held. The fleet's hosts were about 60% busy, so **the lab calls these waits void.**

| Phase | Half | 90% | 99% | Last | Mean ms, up to the 90% | Computing | On the line | Disk | Queued | Waiting | For what |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00 | 0.01 | 0.02 | 0.11 | 4 | 0 | 0 | 0 | 0 | 4 | The thaw |
| First answer | 0.10 | 0.18 | 0.31 | 0.39 | 104 | 10 | 12 | 0 | 15 | 68 | A round trip to a provider |
| Headers | 0.20 | 0.35 | 0.57 | 1.02 | 104 | 13 | 12 | 7 | 22 | 51 | Another, and relays' handshakes |
| First data | 0.44 | 0.81 | 1.22 | 1.49 | 237 | 33 | 72 | 5 | 52 | 75 | The first whole bundle from a relay |
| All data | 0.90 | 1.70 | 2.39 | 2.94 | 471 | 62 | 102 | 3 | 106 | 198 | The slowest relay's bundle |
| Synced | 0.91 | 1.70 | 2.39 | 2.94 | 1 | 0 | 0 | 0 | 0 | 1 | |
| Both balances | 0.93 | 1.72 | 2.40 | 3.05 | 21 | 13 | 2 | 5 | 2 | 0 | |
| Preview | 1.05 | 1.88 | 2.57 | 3.20 | 117 | 26 | 9 | 0 | 40 | 41 | A round trip for the best offers |
| **Bought** | **1.09** | **1.97** | **2.80** | **3.29** | 44 | 17 | 8 | 2 | 12 | 5 | Half a trip to a provider |
| All | | | | | 1,104 | 16% | 20% | 2% | 23% | 40% | |

| Line | Half | Last | Limit | Half, over the limit |
|---|---|---|---|---|
| Fibre | 0.79 | 3.29 | 0.17 | 4.6 |
| Cable | 1.07 | 2.46 | 0.29 | 3.7 |
| DSL | 1.11 | 2.95 | 0.50 | 2.2 |
| Mobile | 2.22 | 3.24 | 1.25 | 1.8 |

**Nodes mostly wait, and nearly two thirds of the time goes on the blocks.** The providers' statements, the wallet and the disk cost almost nothing. A wake received 1.28 MB and sent 0.13 MB.

**Why the last were last.** Ten of the slowest twelve had a mobile line, which is a slower machine. The slowest of all was a dialable relay that queued 1.3 s for a core.
The other was on DSL, and sat idle for 1.9 s while it lacked a block. Nine of the twelve lost most in that phase.

| The same run | Half | 90% | 99% | Last | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Four providers bad | 1.20 | 2.26 | 3.46 | 5.92 | 14% | 20% | 3% | 30% | 32% |
| A new process, which also lacks the lab's funding blocks | 2.13 | 3.76 | 5.41 | 7.80 | 12% | 14% | 3% | 41% | 30% |

On the bad day, all of the six slowest lost their time on the blocks too. The last had no UDP, and sat idle for 4.7 s. We did not trace which relay it waited for.

## 200,000 modelled nodes

The model's `all-wake` is the main job at full size, without the purchase: [the whole fleet wakes within a minute](large-model-runs.md#the-wake-and-the-liars-at-200000), with four providers bad. This is `ea6ccd31`.
It keeps fewer figures than a real run. It has no 90% and no measured shares, and its costs of computing are assumed.

| Mean seconds | A header | First data | All data | Statements | In all | Limit |
|---|---|---|---|---|---|---|
| The median hundredth | 0.21 | +0.19 | +0.52 | +0.00 | 0.93 | 0.24 on cable, 1.1 on a mobile line |
| The slowest hundredth | 0.48 | +2.69 | +3.57 | +0.00 | 6.7 | |

The p99 was 5.6 s and the last took 16.9. The median is the real run's, phase for phase, within 0.06 s. **The tail is not a slower machine here:** fibre's p99 was 5.1 s. The last ones waited for others to have the blocks.
The one that the model names woke in the first second, when every relay was as far behind as it was. Then only providers have the blocks, and 3,300 nodes wake in each second.

## After slices for a nap

This pair ran side by side on four cores of the busy shared machine, with 50 nodes each, seed 1 and no proofs. The newer build is `d9c5c3ec` with [the changes for naps](naps.md#slices-for-a-nap), and still had [rests](rests.md).
It is one run of each, with 60 wakes, so the 99% is the last. Every promise held, and **every wait is void.** Nothing was left to repeat the run of 1,000.

| Phase | Before: half | 90% | Last | After: half | 90% | Last |
|---|---|---|---|---|---|---|
| First answer | 0.09 | 0.16 | 0.30 | 0.09 | 0.16 | 0.27 |
| Headers | 0.20 | 0.35 | 0.53 | 0.20 | 0.33 | 0.73 |
| First data, now a slice | 0.43 | 0.68 | 1.23 | 0.29 | 0.48 | 0.89 |
| All data, and synced | 0.73 | 1.28 | 2.34 | 0.77 | 1.32 | 2.15 |
| Both balances | 0.75 | 1.29 | 2.35 | 0.79 | 1.36 | 2.16 |
| Preview | 0.87 | 1.38 | 2.53 | 0.90 | 1.50 | 2.35 |
| **Bought** | **0.94** | **1.42** | **2.68** | **0.97** | **1.56** | **2.53** |
| Bought, with four providers bad: 30 wakes | 0.97 | 1.29 | 2.25 | 0.89 | 1.04 | 2.22 |
| Bought, by a new process: 30 starts | 1.11 | 2.19 | 3.08 | 1.00 | 1.42 | 2.81 |

| Up to the 90% | Computing | On the line | Disk | Queued | Waiting | Half on cable, limit 0.28 | On a mobile line, limit 1.15 |
|---|---|---|---|---|---|---|---|
| Before | 16% | 20% | 3% | 25% | 35% | 0.89 | 2.17 |
| After | 17% | 20% | 3% | 24% | 36% | 0.98 | 2.00 |

**A good day's wake shows no gain beyond the noise.** The bad day and the start were about a tenth quicker at the median. The slowest five were on mobile lines in both runs.
Before, the slowest two had each lost over half a second on their last block. After, the slowest lost most on its headers.

So only mobile lines are within twice the limit, and cable is at three and a half times. [Four round trips and small windows](naps.md#what-stood-in-the-way) stand in the way.

## Release 0.7.0, on cores to spare

Outside testers ran `73fd7b9c` once, with 100 nodes and seed 77301, on 18 cores of an AMD EPYC that did nothing else. Every promise held, and **every wait is valid.** This is the starting point for the work on the downlink, and [a later comparison](speed-with-one-budget.md) has the same table after it.

120 returns, of which 0 did not end.

Seconds until the end of each phase, and mean milliseconds in it for the quickest 90%:

| Phase | Half | 90% | 99% | Last | Mean | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00 | 0.00 | 0.01 | 0.01 | 3 | 0 | 0 | 0 | 0 | 3 |
| First answer | 0.09 | 0.16 | 0.26 | 0.26 | 92 | 7 | 12 | 0 | 0 | 72 |
| Headers | 0.18 | 0.34 | 0.48 | 0.55 | 100 | 16 | 21 | 2 | 0 | 61 |
| First data | 0.27 | 0.48 | 0.61 | 0.62 | 75 | 11 | 13 | 1 | 0 | 50 |
| All data | 0.68 | 1.62 | 1.86 | 1.89 | 397 | 59 | 138 | 1 | 0 | 199 |
| Synced | 0.68 | 1.62 | 1.86 | 1.89 | 0 | 0 | 0 | 0 | 0 | 0 |
| Both balances | 0.69 | 1.62 | 1.87 | 1.90 | 8 | 6 | 1 | 0 | 0 | 1 |
| Preview | 0.78 | 1.78 | 2.03 | 2.06 | 88 | 19 | 7 | 0 | 0 | 62 |
| Bought | 0.84 | 1.86 | 2.16 | 2.20 | 52 | 13 | 7 | 1 | 0 | 32 |
| All | | | | | 816 | 16% | 24% | 1% | 0% | 59% |

By line, in seconds, with medians from the limit on:

| Line | Returns | Half | Last | Limit | KB received | KB sent |
|---|---|---|---|---|---|---|
| cable | 60 | 0.83 | 1.86 | 0.28 | 1222 | 136 |
| dsl | 30 | 0.85 | 1.36 | 0.47 | 1224 | 130 |
| fibre | 18 | 0.52 | 0.67 | 0.16 | 1204 | 118 |
| mobile | 12 | 2.05 | 2.20 | 1.15 | 1243 | 108 |

The slowest, and each line's, with the phase that lost the most against that line's median:

| Node | From second | Line | Router | Wait | Lost in | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| 79 | 98.29 | mobile | RandomPorts | 2.20 | All data +0.15 | 124 | 989 | 1 | 2 | 229 |
| 96 | 95.30 | mobile | RandomPorts | 2.16 | Headers +0.12 | 17 | 183 | 1 | 0 | 125 |
| 79 | 213.32 | mobile | RandomPorts | 2.13 | All data +0.16 | 112 | 982 | 1 | 0 | 254 |
| 99 | 183.18 | mobile | RandomPorts | 2.10 | All data +0.12 | 104 | 946 | 1 | 0 | 255 |
| 58 | 183.97 | mobile | RandomPorts | 2.08 | All data +0.10 | 89 | 908 | 1 | 2 | 289 |
| 61 | 107.00 | cable | NoUdp | 1.86 | All data +0.83 | 43 | 86 | 1 | 1 | 1093 |
| 29 | 187.31 | dsl | NoUdp | 1.36 | All data +0.28 | 51 | 296 | 1 | 0 | 362 |
| 87 | 90.23 | fibre | Punchable | 0.67 | All data +0.14 | 56 | 30 | 1 | 0 | 293 |

The median is 3.0 times the limit on cable, and 1.8 times on a mobile line. Nodes waited for 59% of the time, mostly for the blocks' last bytes. On cable and DSL the last had no UDP.

| The same run | Half | 90% | 99% | Last | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Four providers bad, 60 wakes | 0.87 | 1.41 | 2.15 | 2.15 | 15% | 24% | 1% | 0% | 60% |
| A new process, 60 starts | 0.92 | 1.53 | 2.49 | 2.49 | 21% | 22% | 2% | 0% | 55% |
