# Earlier figures

This is the manual's performance page as it stood at commit `ee1cdeb`, without its plot. Most of its runs predate QUIC and run proofs, and each names its commit.
Later parts are that page [at `3896c661`](#on-the-way-to-050) and [in 0.5.0](#release-050). [Performance](../docs/performance.md) has the current figures.

## The home world

Modelled, in [the home world](../docs/lab/README.md#homes), with one run each. Every promise held in the runs that ended. All other figures on this page are from the standard world.

```sh
kestrel lab model scenarios/NAME.toml --out out --nodes 2000    # seed 1
```

Release `5b2e521` ran with today's lines, TCP and routers added to its model. It has no wallets there, so its waits end with the ledger. Those of `0b5d108` include the wallet.

| p99, seconds | Commit | All | Fibre | Cable | DSL | Mobile | No UDP | Target |
|---|---|---|---|---|---|---|---|---|
| `home-block`, mean blocks | `5b2e521` | 17 | 1.5 | 15 | 14 | 19 | 7.2 | |
| | `0b5d108` | 1.26 | 0.93 | 0.96 | 0.98 | 1.50 | 1.01 | 1.2, **missed** |
| `home-block`, full blocks | `5b2e521` | 18 | 7.8 | 15 | 15 | 25 | 9.4 | |
| | `0b5d108` | 2.21 | 1.78 | 1.90 | 1.90 | 2.45 | 2.16 | 2, **missed** |
| `home-reorg` | `5b2e521` | 20 | 11 | 16 | 17 | 23 | 13 | |
| | `0b5d108` | 2.69 | 2.51 | 2.54 | 2.66 | 2.83 | 2.62 | 2, **missed** |
| `home-wake` | `5b2e521` | 162 | 90 | 81 | 80 | 177 | 75 | |
| | `0b5d108` | 40 | 9.8 | 15 | 21 | 40 | 21 | Cable 2.5, DSL 6.5, mobile 18, **missed** |

A catch-up in `home-wake` received 94.7 KB a block at `5b2e521` and 90.9 KB at `0b5d108`, and **misses** the target of 33 KB. A line has only 20 to 100 of its waits, so its p99 is about its worst.

The three long scenarios have only been run on `5b2e521`, with more blocks and a longer `give_up_s`, and were stopped before their reports. So these ranges come from the count of ready nodes, over all lines.

| Scenario | Median | p99 |
|---|---|---|
| `home-weekend` | 250 to 380 s | 880 to 1,060 s |
| `home-release-storm` | 640 to 680 s | 920 to 960 s |
| `home-weeks-away` | Over 600 s: 6 of 40 nodes were ready at 905 s | Not known |

Measured with `kestrel lab run scenarios/NAME.toml --out out --nodes 80 --seed 5201` on commit `2925737`: real processes with wallets, on shaped lines,
and one run each on an 8-core machine of its own. Every promise held. With so few nodes, a p99 is about the worst wait.

| p99 | Measured | Target |
|---|---|---|
| `home-block`, mean blocks | 1.58 s | 1.2 s, **missed** |
| `home-block`, full blocks | 2.08 s | 2 s, **missed** |
| `home-reorg` | 3.02 s | 2 s, **missed** |
| `home-wake` on fibre, cable, DSL and mobile | 2.4, 6.0, 14.3 and 42.2 s | As above, **missed** |

**The home world has not been run with 200,000 nodes.** [The model](../docs/lab/model.md#the-home-world) is somewhat faster than real lines, most of all for mobile nodes.

## Wait until ready

Measured with 2,000 real nodes on commit `7fef983`, on one 32-core AMD EPYC virtual machine with 125 GB. Light work took about one of its cores.

```sh
kestrel lab run scenarios/NAME.toml --out out --nodes 2000 --seed S    # release build; S = 1201, 1202, 1203
```

The scenarios have their [small size](../docs/lab/README.md#scenarios), and the lines are shaped inside each process. Other runs
came first, because a fresh virtual machine is slow the first time that it touches its memory. Every promise held
in all 21 runs, every node became ready, and none of the 389,717 replies had a wrong balance. Best and worst are over the three seeds.

| Scenario | Target p99 | Floor | p99, best | p99, worst | p50 | Slowest node | Peak host CPU | Seconds at 90% CPU or more |
|---|---|---|---|---|---|---|---|---|
| `mean-block` | 1.5 s | 0.2 s and the hops | 0.62 s | 0.68 s | 0.53 to 0.54 s | 0.72 s | 64% | 0 |
| `liars` | 2 s | the same | 0.88 s | 1.04 s | 0.80 to 0.84 s | 1.08 s | 71% | 0 |
| `wake` | 8 s | 4.1 s | 4.77 s | 4.80 s | 4.38 to 4.42 s | 4.99 s | 66% | 0 |
| `full-block` | 3 s | 1.6 s | **3.04 s, missed** | **3.22 s, missed** | 1.90 to 2.02 s | 3.28 s | **100%** | 1 |
| `reorg-storm` | 3 s | 1.4 s | 1.91 s | 1.94 s | 1.87 to 1.91 s | 1.97 s | 85% | 0 |
| `reorg-storm-full` | 6 s | 4 s, reusing transactions | **6.05 s, missed** | **6.66 s, missed** | 5.63 to 6.21 s | 6.66 s | **100%** | 5 to 7 |
| `release-storm` | 18 s, p50 15 s | 1.1 s for one node | 10.6 s | 12.1 s | 7.78 to 7.94 s | 12.3 s | **100%** | 1 to 15 |

**The three rows at 100% saturated the host, with 62 nodes to a core, so their timings partly measure the host.** On a second machine of that kind, which
ran nothing else, the same commit's p99 was 2.15 to 2.36 s in `full-block` and **6.04 to 6.21 s** in `reorg-storm-full`, with three more seeds.
On the first machine, later and idle, `full-block` took 2.11 to 2.21 s at `9a6e0f0`, with seeds 1501 to 1503. Why the table's runs were slower is not known.
The floors are bandwidth arithmetic for uncompressed bundles. That of `release-storm` is one node's download of 137 blocks, with no queue.

| Worst of three | Copies (limit 20) | Bytes ratio (limit 1.25) | Private memory (limit 15 MB) | Rollbacks | Time synced (target 99.9%) |
|---|---|---|---|---|---|
| `mean-block` | 15.5 | 1.03 | 5.9 MB | 0 | 100% |
| `liars` | 16.0 | 1.07 | 6.3 MB | 0 | 100% |
| `wake` | 14.4 | 1.08 | 6.2 MB | 0 | 100% |
| `full-block` | 8.7 | 0.85 | 10.1 MB | 0 | 100% |
| `reorg-storm` | 14.9 | 1.05 | 5.8 MB | one for each node | **94.6%, missed** |
| `reorg-storm-full` | 10.1 | 0.55 | 12.9 MB | one for each node | **90.2%, missed** |
| `release-storm` | 10.2 | not measured | not measured | 0 | 100% |

A node is not synced while it changes branch, and those two runs last only about 30 and 50 s.

### The whole fleet's scenario on one machine

`whole-fleet --size full --nodes 3500 --seed 1401` at `9a6e0f0`, one run on the same machine: 109 nodes to a core, 2,000,000 ledger entries, and six providers
lying throughout. The arrivals take 240 s instead of an hour, and the snapshot is 20 blocks old instead of 1,371. Every promise held, in 97,344 replies,
and a provider sent at most 14.4 copies of a block. **The host was saturated for 12 s in all, so the slow rows measure the host.**

| Event | p50 | p99 | Worst | Target p99 |
|---|---|---|---|---|
| Start from the release snapshot | 0.77 s | 1.4 s | 2.2 s | 180 s |
| 7 mean blocks | 1.0 s | 1.2 s | 1.2 s | 2 s |
| 2 full blocks | 3.8 s | 5.5 s | 5.5 s | 3 s, **missed** |
| 6 blocks replaced by 7 | 3.5 s | 3.6 s | 3.6 s | 3 s, **missed** |

### From a day-old snapshot

`release-storm --size full --nodes 300` at `ae7e177`, with seeds 9301 to 9303: 2,000,000 ledger entries, 1,371 blocks to fetch, and the
real arrival rate. Each node takes 185 MB of storage, which limits the size, and the folders were in memory. The machine is of the same kind,
and light work shared it; it was at most 87% busy. Every promise held, in 8,810 replies.

| | p50 (target 15 s) | p99 (target 180 s) | Copies |
|---|---|---|---|
| Measured | **68 to 71 s, missed** | 112 to 114 s | 8.7 to 8.8 |
| Modelled, with the same size and seeds | 63 to 74 s | 114 to 116 s | 8.4 to 10.0 |

These are the storm's first five seconds of arrivals, on a cold network. In [the whole hour](#the-model) such nodes are the slowest 1%.

### Catching up on a slow machine

At `617f881`. [The journal](catch-up.md) has the methods and the earlier figures.

| | Floor | Synced after |
|---|---|---|
| 70 nodes on 18% of one core, cut off for 65 s while a full block comes every 10 s; three seeds | | Median 23 to 32 s, slowest 42 to 66 s (bound 120 s) |
| Seven leaves on 5 Mbit/s lines, 330 blocks behind; two runs | 14 s | 19 to 27 s |

### Loss

A new node fetches 514 mean blocks, about 50 MB, from eight providers at 20 Mbit/s over a line of 100 Mbit/s and 80 ms. The link is emulated between two network
namespaces, with buffers of 100 ms. The figures are medians of three runs of a release build from just before `5a61ba6`.

| Transport | Synced after, with no loss | With 1% each way | Ratio (target 1.2) | Network threads' CPU with no loss: the node, all providers |
|---|---|---|---|---|
| QUIC | 4.67 s | 4.76 s; 4.92 s with 3% | 1.02 | 0.61 s, 1.34 s |
| TCP with Reno | 5.33 s | 31.1 s | **5.8, missed** | 0.35 s, 0.25 s |
| TCP with BBR | 5.24 s | 5.74 s | 1.10 | 0.31 s, 0.32 s |

Only a node whose network blocks UDP uses TCP, and CUBIC suffers from loss [as Reno does](transport.md). The node's private memory peaked at 21 to 37 MB
with either transport, and was under 6 MB at rest. The machine had 32 cores and a load of 130 to 250, which made the link up to 31 ms late. That matters
little to waits that the line sets, but the CPU times are rough.

### Against the baseline

The baseline, `481b82b`, has no relaying. It ran its own scenario files with 1,000 nodes, the same command and kind of machine, and
seeds 8101 to 8103. Every run that ended kept every promise and had no wrong balance.

| Scenario (target p99) | Commit | p99 for each seed | p50 | Copies | Bytes ratio | Private memory | Peak host CPU | Gain in p99 |
|---|---|---|---|---|---|---|---|---|
| `release-storm` (18 s) | Baseline | **all three cut off at 360 s** | | | | | | |
| | `bae53ae` | 9.73, 10.0, 10.2 s | 9.0 to 9.3 s | 8.2 to 10.1 | | | 81 to 88% | see below |
| `reorg-storm` (3 s) | Baseline | 50.9, 49.9, 48.6 s | 37.9 to 42.2 s | 435 to 571 | 3.03 to 3.06 | 17.7 to 18.1 MB | 41 to 51% | |
| | `bae53ae` | 1.75, 1.76, 1.76 s | 1.68 to 1.69 s | 13.5 to 15.0 | 1.04 to 1.05 | 5.2 to 5.3 MB | 57 to 58% | 28 to 29 times |
| `full-block` (3 s) | Baseline | 24.7, 23.9, 20.5 s | 5.7 to 7.3 s | 332 to 490 | 2.80 to 2.84 | 22.5 to 24.1 MB | 24 to 32% | |
| | `bae53ae` | 1.72, 1.70, 1.73 s | 1.56 to 1.58 s | 7.2 to 7.4 | 0.84 | 8.9 to 10.2 MB | 44 to 45% | 12 to 14 times |
| `wake` (8 s) | Baseline | 72.6, 72.8, 71.6 s | 68.6 to 70.1 s | 446 to 645 | 3.09 | 6.9 MB | 21 to 23% | 15 times, against 2,000 nodes above |
| `mean-block` (1.5 s) | Baseline | 2.66, 1.83, 2.40 s | 0.63 to 0.74 s | 609 to 626 | 3.00 to 3.05 | 9.4 to 9.5 MB | 27 to 34% | 2.7 to 3.9 times, against 2,000 nodes above |

The cut-off runs left no report. Three more baseline runs did end, with seed 8101, side by side on a like machine that other work
saturated at times. They are single runs, and every promise held.

| Scenario | Baseline p50 | Baseline p99 | Copies | Gain in p99 |
|---|---|---|---|---|
| `release-storm` | 340 s | 346 s | 336 | 34 times |
| `reorg-storm-full` | 326 s | 331 s | 607 | 50 times, against 2,000 nodes above |
| `liars` | 20.9 s | 39.7 s | 1,000 | 38 times, against 2,000 nodes above |

Only for `full-block` did the two commits take turns on one machine. The baseline's two storms ran on a second one, two runs at a time:
each `reorg-storm` beside a `release-storm`, and its CPU figure counts both.
[The journal](baseline.md) has the details, and one earlier baseline run of each.

## Lies and crashes

`kestrel lab run scenarios/NAME.toml --nodes 1000 --seed 8301` at `8b125cc`, one run each. Every promise held, no balance was
wrong, and no honest provider was blamed. The runs shared 14 cores with other heavy work, so the waits measure the host.

| Scenario | Replies checked | p99 wait | Rollbacks | Copies |
|---|---|---|---|---|
| `liars` | 15,549 | **2.10 s, missed** (2 s) | 0 | 15.8 |
| `all-lie` | 27,717 | 44.7 s from a provider's repair | 1,000 | 972 |
| `cover-up` | 12,012 | 14.1 s from a provider's repair | 998 | 444 |
| `crashes` | 31,466 | 121 s from a restart | 740 | 17.0 |

While every provider lies no relay has the blocks, so nodes fall back on the first that is repaired, far beyond the usual
20 copies. `crashes` mines 200 blocks in 50 s. With 32 cores to itself, at `7fef983` and seed 1201, its p99 at 1,000 nodes
was 1.1 s, in 103,993 replies. So a node catches up slowly while new blocks take all of its processor.

## The simulated chain

Measured with `RAYON_NUM_THREADS=8 cargo run --release -p kestrel-basechain --example pace 2000000 650 SEED`,
for seeds 1 to 3, on a 32-core AMD EPYC with AVX-512 that other builds were sharing.

| Step, at 2,000,000 outputs | Best | Worst |
|---|---|---|
| The fan-out | 1.1 s | 1.6 s |
| 650 whole mean blocks | 2.7 s | 3.7 s |
| 650 mean blocks whose other transactions are bare ids | 0.8 s | 1.0 s |
| A full node's start, with the fan-out and 650 mean blocks | 5.9 s | 7.7 s |
| A full node's check of 7 mean blocks that replace 6 | 0.16 s | 0.19 s |
| The same with full blocks | 0.65 s | 0.82 s |

## The wallet's search

A [lookup](../docs/spec/search.md#what-the-wallet-has-seen) for a night of 514 blocks sends 5.2 KB to each provider and gets 4.3 KB back, which is 260 bytes a block for all 14. One for
65,536 blocks sends 7.4 KB and gets 8.2 KB, so a restore of two years takes 3.5 MB, by arithmetic. Each of the wallet's transactions adds a proof of 1 to 3 KB.
The time of such a restore has not been measured. In one run of 120 real nodes on a saturated machine, twelve that woke after 510 blocks had their base coin
at most 0.12 s after their tokens. [The journal](wallet-lookups.md) has the method, the providers' load, and runs with real processes.

## A large wallet

Measured with `kestrel lab bench wallet`: 100,000 swaps, token outputs and coins, in a 48 MB file. The range covers
the rounds of one run, on a 32-core AMD EPYC that was shared and had a load of about 75. It leaves out HTTP and the disk, so an order
takes one synced write more.

| Step | Best | Worst |
|---|---|---|
| `balance` | 38 ms | 46 ms |
| `send`, `sell` | 35 ms | 52 ms |
| `history`, 100 items | 0.7 ms | 0.9 ms |
| `history --csv` | 0.6 s | 0.9 s |
| Following a block with 10 of its swaps | 0.6 ms | 1.4 ms |
| Matching a filter, in the background | 11 ms | 35 ms |
| Following the replacement of a block with none | 0.1 ms | 0.1 ms |
| Reading the file, while the node syncs | 0.63 s | 0.82 s |
| Reading its entries from the ledger, once after a start | 0.26 s | 0.38 s |

With this wallet a node on loopback was synced 0.10 to 0.23 s after a restart, in four runs. Wallet calls wait for the last two rows,
and so **miss the 0.5 s** of a restart.

A new wallet derives its [rings of keys](../docs/reference/wallet.md#keys) in 0.16 s, and looks them up in a ledger of 2,000,000 entries in 0.04 s at each start. A restore or
an upgrade also derives the far keys, which takes 3.4 s once, and such a wallet's lookup takes 0.6 s. [The journal](key-ring.md#the-size) has the method.

## The market

Measured with `cargo bench -p kestrel-market`, three runs on a shared 32-core AMD EPYC. Its network is simulated, and its ledger is in memory.

| With 10,000 offers | |
|---|---|
| Bytes that a relay with 16 relay peers receives for each new offer | 275 |
| The same while nothing changes | 194 a second |
| A leaf's first look: bytes, and the wait on 80 ms round trips (modelled) | 2.1 MB, 1.6 s |
| The CPU for that, its peers' share included | 0.7 to 1.4 s |
| Checking the book against a block | 5 to 10 ms |
| Sorting it for a reply | 3 to 11 ms |

A leaf that does not trade receives nothing, and while the book is empty neither does a relay.

Measured with `kestrel lab run scenarios/market.toml --nodes 600 --seed S` at `7fef983`: the wait from a trader's call until its swap is in a
miner's mempool, with 500 traders, crashes, and 10 of 14 providers lying. The 32-core machine was at most 85% busy, and builds shared it during the last
two runs. Every promise held.

| Seed | Confirmed swaps | Taking an offer, p50 and p99 (target 1 s) | Part of a live quote, p50 and p99 | Copies | Private memory |
|---|---|---|---|---|---|
| 1201 | 1,492 | 0.29 s, 0.31 s | 0.95 s, 3.1 s | 85 | 17.8 MB |
| 1202 | 1,501 | 0.29 s, 0.43 s | 0.81 s, 2.6 s | 73 | 16.7 MB |
| 1203 | 1,500 | 0.30 s, 0.46 s | 0.88 s, 3.3 s | 102 | 18.4 MB |

Copies and memory are **over a following node's limits** of 20 and 15 MB. On a saturated machine, an older commit's p99 for taking an offer was 1.5 to 108 s.

## The web page

Measured with `cargo build && npm ci && node tests/page/bench.js`, which puts 10,000 real offers in the demo's book and drives
Chromium against a node that joins afterwards. Three runs of ten rounds, with a debug build, on a 32-core machine that other
builds overloaded. The times include the browser driver's round trips.

| With 10,000 offers | Median of a run | Worst round |
|---|---|---|
| Load, until the book and the balance show | 0.39 to 0.53 s | 1.5 s |
| Turn a page of the book | 0.11 to 0.13 s | 0.43 s |
| Open and close a preview | 0.17 to 0.20 s | 0.63 s |

The history is fetched and drawn 25 items at a time. The page has not been timed against a wallet with 100,000 items.

## Replay

Measured with `kestrel lab bench replay --seed N`: 300 full blocks on 2,000,000 outputs, through the node's own worker and
store, checked against the reference validator. Seeds 1101 to 1103 of three rounds each, at `0c638b8`, on an idle 32-core AMD EPYC with AVX-512.
Each figure is the median of one seed's rounds.

| | Best | Worst | Target |
|---|---|---|---|
| One core over plain `sha2` hashing: check, rules, ledger hash, undo, bundle log and address index | 4.16 | 4.38 | 1.5, **missed** |
| The same with snapshots and compaction | 5.37 | 5.93 | |
| Token transactions a second, one core, all included | 478,000 | 429,000 | |
| Eight threads over one, until the last block's balances are right | 4.43 | 4.02 | 4 |
| Token transactions a second on eight threads | 1,940,000 | 1,790,000 | |

A merge may still be running when eight threads finish. With `--load mean` the first ratio is 1.9, and with `--chained 3000`
it is 1.8 (one seed each, on a shared machine, before replay [checked its pages again](late-damage.md)).

## Bytes for a block

Measured with `kestrel lab bench bytes --load mean|full --blocks 20`. They depend on no machine.

| | Mean block | Full block |
|---|---|---|
| Bundle, uncompressed | 98,763 | 790,572 |
| Bundle on the wire | 90,131 | 595,916 |
| Outline and slices | 93,451 | 603,844 |
| The same, thin, with four in five transactions held | 28,713 | 145,452 |

## Run proofs

Nodes don't use [run proofs](../docs/spec/run-proofs.md) yet. These are the costs of one proof for 30 mean blocks, which is the most that it holds. They were measured once for each build, as CPU
time on one thread of a busy AMD EPYC. `kestrel lab bench run --load mean --blocks 30` does the same work, and gives wall time.

| | Ordinary x86-64 build | With `RUSTFLAGS="-C target-feature=+pclmulqdq,+sse4.2"` |
|---|---|---|
| The proof, in place of 1.9 MB of txids | 168,061 bytes, or 5.6 KB a block | The same bytes |
| Checking it | 86 ms | 30 ms |
| Making it | 356 s, or 19% of a core | 109 s, or 6% |
| The prover's memory | 9.7 GB | 9.7 GB |

## Storage and long histories

`kestrel lab history --out DIR [--blocks N] [--load full] [--outputs N] [--seed S]` makes a history from a seed and pipes it to a second
process, which runs the node's worker and store on real files, without the protocol or sockets. Every block's ledger hash, every balance call, and
at the end every entry and every balance are compared with the reference validator's. The transactions that carry no tokens are bare ids.

### A million blocks

One run with the defaults and seed 1301 at `b09afa5`, on a 32-core AMD EPYC that other work shared, most heavily in the last fifth.

| | |
|---|---|
| Replayed | 1,000,499 blocks, 140 million token transactions |
| Matched at the end | 2,000,040 entries, 817,901 balances |
| Time | 35 minutes |
| Check and apply, for each block | 1.3 ms in the first tenth, 1.6 ms in the eighth and 2.6 ms in the last |
| Peak private memory | 17 MB in the first tenth, and 16 MB from there |
| Peak disk, with the bundle log of 2 GB | 2.8 GB in the first tenth and 3.0 GB in the last: the headers, twice over during a rewrite |
| Restart, with 99 blocks to replay | 0.31 s |
| Private memory while following | 5.1 MB |

### Other loads

Each column is one run at commit `c4a1b46`, on such a machine under a load near 200. Following includes snapshots and undoing 6 blocks.
`journal/storage.md` has three runs of each from an earlier commit, with 3,000 full blocks.

| | Target | 30,000 mean blocks | 600 full blocks | 3,000 mean blocks, 20,000,000 outputs |
|---|---|---|---|---|
| Catch-up: check and apply, for each block | | 0.9 to 1.0 ms | 11 to 20 ms | 0.8 to 1.1 ms |
| Catch-up: peak private memory, while the ledger grows and after | | 20 and 12 MB | 23 and 16 MB | 32 and 25 MB |
| Peak disk, with a bundle log of 268 MB | | 1.04 GB | 1.15 GB | 4.6 GB |
| Restart to the first balance | 0.5 s | 0.09 s, replaying 99 blocks | 0.06 s, replaying about 3; it can be 12 | 0.13 s, replaying 99 blocks |
| Following: peak private memory | 15 MB | 5.3 MB | 11.4 MB | 4.6 MB |
| Following: balance p99, every other call for the busiest key | 2 ms | 0.10 ms | 0.25 ms | 0.07 ms |

These are the store's shares. A whole node adds its connections to the memory, HTTP to a balance call, and a round trip to the providers to a restart.

## One node and one provider

`kestrel lab bench node --seed N` runs the real commands on loopback at 2,000,000 outputs. It sends 100 blocks back to back,
with a snapshot and three 6-block reorganisations among them, while it asks for the busiest key's balance about every
millisecond. A slow call also counts for each call that it delayed, and every balance is checked against the reference.
This is one run at commit `557e1e6`, on an idle 32-core AMD EPYC virtual machine.

| | Target | Mean blocks | Full blocks |
|---|---|---|---|
| Balance call, median | | 0.14 ms | 0.11 ms |
| Balance call, p99 | 2 ms | 0.38 ms | 0.36 ms |
| Balance call, slowest | | 1.4 ms | 4.1 ms |
| From SIGKILL to a confirmed balance, 99 blocks past a round height; the slowest of five | 0.5 s | 0.08 s | 0.01 s |
| Private memory, 4 s after the last reorganisation | 15 MB | 4.4 MB | 10.1 MB |
| Private memory, most during the 100 blocks | | 12.7 MB | 42.6 MB |

On a machine with no idle core, the p99 with full blocks was 0.6 to **4.5 ms**, and missed in two runs of three. Before Linux 6.12 the API
thread can't ask for short turns on the CPU; without them it was 3.3 to 3.7 ms when idle. The node here has one peer.

The restart with full blocks is the best case: the node had [rested](../docs/spec/storage.md#work-that-waits) and taken a snapshot at its tip.
It may have up to 12 full blocks to replay, at about 13 ms each. Killed during a catch-up, it can have 99, which took 1.3 to 1.4 s.

The provider took 3,900 visits a second on its one network thread, at 244 µs of CPU each. A visit is a
TCP connection, a TLS handshake and a freshly signed statement.

## The model

Modelled on commit `557e1e6`, with `kestrel lab model scenarios/NAME.toml --out DIR`: one whole run each, at full size, with seed 1.
A seed gives the same figures on any machine. All 13,689,064 replies matched the reference, and every promise held.
[model.md](../docs/lab/model.md) says what is left out.

| Scenario | Nodes | p50 | p99 | Slowest | Target | Copies in 30 s, and in all (limit 20) | Bytes ratio | Time synced (99.9%) |
|---|---|---|---|---|---|---|---|---|
| `mean-block` | 200,000 | 0.95 s | 1.10 s | 1.20 s | p99 1.5 s | 15.9, 15.9 | 1.14 | 100% |
| `full-block` | 200,000 | 2.16 s | 2.32 s | 2.66 s | p99 3 s | 10.7, 10.7 | 0.84 | 100% |
| `liars` | 200,000 | 1.07 s | 1.27 s | 1.39 s | p99 2 s | 16.6, 16.6 | 1.17 | 100% |
| `reorg-storm` | 50,000 | 2.22 s | 2.48 s | 2.71 s | p99 3 s | 15.8, 15.8 | 1.10 | **99.5%, missed** |
| `reorg-storm-full` | 50,000 | 4.06 s | 4.32 s | 4.84 s | p99 6 s | 10.6, 10.6 | 0.55 | **99.1%, missed** |
| `wake` | 200,000 | 4.51 s | 4.64 s | 5.17 s | p99 8 s | 16.6, 17.0 | 1.14 | 100% |
| `release-storm` | 200,000 | 11.3 s | 130 s | 138 s | p50 15 s, p99 180 s | 17.6, **24.9, missed** | | 100% |

The first figure for copies covers a block's first 30 s. The second, which real runs report, goes on until 16 more blocks
have come, and so includes nodes that catch up. No node rolled back in `liars`. The two reorganisation runs last six minutes,
and a node does not trade while it changes branch. The slowest nodes of `release-storm` are early arrivals, on a cold network.

With seed 2 on commit `1854d8a`, the p99 of `mean-block`, `full-block` and both reorganisations was within 0.02 s of these.

`release-storm` is 2.8 billion events. It took 17 minutes on 16 threads of a shared 32-core AMD EPYC, and needs about 15 GB. The others took 1 to 5 minutes.

### Outages

Modelled with 200,000 nodes on commit `0f7e480`, with one run each.

| Scenario | Wait | p99 | Target |
|---|---|---|---|
| `outage` | The fleet's return | 1.00 s | 5 s |
| `providers-gone` | The first block after 11 providers have vanished | 10.4 s | 12 s |
| | The block after that | 1.17 s | |

### Worse fleets

The same commit and seed, with `--nodes 20000 --size full`. Every promise held. The waits are for full blocks unless said.

| Scenario | What is worse | p99 | Slowest | Limit on p99 | Copies in 30 s, and in all | Bytes ratio |
|---|---|---|---|---|---|---|
| `few-relays` | Half as many relays | 3.8 s | 4.0 s | 6 s | 9.1, 9.1 | 0.84 |
| `mixed-lines` | Fibre, DSL and mobile lines | 1.6 s | 2.3 s | 6 s | 13.6, 13.6 | 0.87 |
| `bad-relays` | A fifth of the relays withhold, trickle, corrupt or flood | 2.8 s | 3.5 s | 4.5 s | 16.0, **66** | **2.22** |
| `relays-vanish` | A third of the relays vanish during the block | 3.0 s | 9.9 s | 6 s | 8.7, 8.7 | 0.85 |
| `providers-vanish` | 11 providers vanish during the block | 2.3 s | 2.6 s | 6 s | 11.6, 11.6 | 0.84 |
| | The block after that | 2.2 s | 2.4 s | 3 s | | |
| `full-hour` | 57 full blocks, while laptops sleep and wake | 2.0 s | 2.7 s | 3 s | 13.2, 19.0 | 0.85 |
| `weeks-away` | 200 nodes return after two weeks. The wait is theirs, and its floor 154 s | 175 s | 179 s | 308 s | 16.6, 16.7 | 1.14 |

In `bad-relays` the bytes include the floods. In a trace at 5,000 nodes, the late copies went to the flooders themselves.

When every relay withholds (`no-good-relay --nodes 2000`, three seeds), p99 is 9.4 to 10.6 s, with **212 to 333 copies**.

A relay's bundle log of 2 GB holds about 16 days of mean blocks. **Anything older comes from the providers alone**, who
together send about 1,800 blocks a second.

With processors 200 times as slow (`slow-laptops --nodes 2000`), a full reorganisation takes 11 s at p99, and 16.2 copies.

### Against real runs

Commit `8b125cc` with `--nodes 2000`, which is the size of the [real runs](#wait-until-ready).

| Modelled | `mean-block` | `liars` | `wake` | `release-storm` | `full-block` | `reorg-storm` | `reorg-storm-full` |
|---|---|---|---|---|---|---|---|
| p50 | 0.52 s | 0.76 s | 4.51 s | 7.52 s | 1.59 s | 1.79 s | 3.57 s |
| p99 | 0.64 s | 0.84 s | 4.83 s | 10.6 s | 1.78 s | 1.95 s | 3.84 s |
| Worst measured p99, over that | 1.06 | 1.24 | 0.99 | 1.14 | 1.81 | 0.99 | 1.73 |
| Copies | 15.2 | 16.6 | 14.3 | 5.2 | 7.6 | 15.0 | 8.0 |
| Bytes ratio | 1.03 | 1.06 | 1.09 | | 0.84 | 1.05 | 0.54 |

The model gives each node a processor of its own. It agrees where lines set the wait, and is too short where 2,000 nodes on
32 cores all work at one instant.

## On many machines

Measured with `kestrel lab run --real-delay --hosts ...` and `kestrel lab merge` ([lab.md](../docs/lab/README.md#on-many-machines)), on AMD EPYC
virtual machines with a real 80 ms round trip between them and shaped line speeds. Their traffic goes through tunnels that use the same
cores, and their processors differ in speed by up to a factor of two. **Each figure is from one run**, with seed 1, so there is no
spread. No reply had a wrong balance.

**Not run:** 200,000 real nodes, and `release-storm` with a day-old snapshot at more than [300 nodes](#from-a-day-old-snapshot).

### 20,000 nodes

Commit `8b125cc`, on 278 machines of one core (72 nodes to a core), with the providers on 9 more of two cores. The scenarios have their
small size: 200,000 ledger entries, and blocks seconds apart. Every promise held. A provider's bytes include the start of all 20,000 nodes.

| Scenario | p50 | p99 | Worst | Target p99 | Copies | Bytes ratio | Sent by a provider | Median host's CPU |
|---|---|---|---|---|---|---|---|---|
| `full-block` | 4.3 s | 6.2 s | 7.2 s | 3 s, **missed** | 13 | 0.85 | 37-52 MB | over 90% for 4 s at each block |
| `reorg-storm` | 6.6 s | 7.7 s | 8.4 s | 3 s, **missed** | 16 | 1.14 | 27-44 MB | 90 to 100% for 6 s |

**The hosts were saturated during these waits, so the timings measure the hosts.** The providers' machines were at most 61% busy then.
The other five speed scenarios have been run at this size only on an older commit, where all but the small `release-storm` missed
their targets on saturated hosts. [The journal](scale.md#the-first-runs-at-20000-nodes) has those figures.

### 50,000 nodes

The largest run so far. `whole-fleet --size full` on the older commit `8a00aae`, which needed more CPU for each block:
79 machines of 4 cores (158 nodes to a core) and 5 for the providers, 2,000,000 ledger entries, and six providers lying throughout. The
arrivals took 150 s instead of an hour (333 a second, six times the standard rate; the scenario's own window is 240 s), and the snapshot was 20 blocks old instead of 1,371.
Every node gave a right answer after every event, in 1,649,292 replies, and every promise held.

| Event | p50 | p99 | Worst | Median host's CPU |
|---|---|---|---|---|
| Start from the release snapshot | 1.0 s | 4.9 s | 6.2 s | 40% |
| 7 mean blocks | 4.4 s | 6.9 s | 8.7 s | 95% |
| 2 full blocks | 23 s | 33 s | 35 s | 99% |
| 6 blocks replaced by 7 | 40 s | 49 s | 53 s | 97% |

All but the first measure the hosts. Over the 473 s, each honest provider sent 330-372 MB, and the five that served bad contents
1.1-1.4 GB each. The most copies of one block from a provider were 444, **over the limit of 20**.

### Machines that fail

| Run | Faults | Result |
|---|---|---|
| `crashes`, 180 nodes on 8 machines | Its own, and 8 real power cuts that dropped unsynced writes, one of them under half the providers | Every promise held, in 18,849 replies and 552 resumptions. Nodes were ready again within 2 s of their machine's return |
| `market-outage`, 120 traders on 3 machines of one core, commit `d029886` | 43 real power cuts in 270 s of trading, 19 of them before the machine's nodes were all ready again | Every promise held. All keys and all 2,552 acknowledged items survived, through 1,617 resumptions, and every trader's books added up, with 1,273 sides of swaps. With the wallet's `fsync` taken out, one cut gave 45 violations |
| `steady-peak`, 20,000 nodes at 70 to a core, 2,000,000 ledger entries, commit `8b125cc` | 33 machines cut off for 65 s; power cuts under 10 machines of nodes and 3 providers; 8 machines of nodes and one with 2 providers destroyed | Every promise held, in 592,939 replies, **but narrowly**: see below |

In `steady-peak` a full block comes every 10 s, which alone kept the median host about 70% busy. The wait for a block had a p50 of 5.3 s,
a p99 of 121 s and a worst of 176 s, counting the time that nodes were cut off. Nodes that lost power were ready after 16 s at the median
and 102 s at worst. The 2,308 that were cut off were synced 66 s after the partition healed at the median, and **106 s at worst, against a
bound of 120 s**. Most of their hosts were saturated throughout, and a third of these nodes caught up only once the blocks had stopped. Each
provider that ran throughout sent 143-194 MB. The most copies of one block were 35, **over the limit of 20**.

That commit lacks the [cure for slow catch-up](#catching-up-on-a-slow-machine), which has not been run on many machines.

## What the fixes of a42652a4 cost

`7457b59` and `63d4670` took turns three times on a 32-core AMD EPYC. Each turn ran the three scenarios side by side, with `--nodes 100 --size small`, and then
`kestrel lab bench replay --outputs 200000 --blocks 60 --rounds 2`.

| | `7457b59` | `63d4670` |
|---|---|---|
| `mean-block`, p99 | 0.42, 0.42, 0.43 | 0.41, 0.43, 0.42 |
| `reorg-storm`, p99 | 1.03, 1.02, 1.02 | **1.18, 1.15, 1.18** |
| `reorg-storm`, availability in % | 97.4, 97.7, 97.4 | 97.2, 97.2, 97.5 |
| `wake`, p99 | 4.40, 4.50, 4.31 | **4.66, 4.65, 4.74** |
| `wake`, KB a block | 85.5, 85.6, 85.5 | 85.5, 85.8, 85.6 |
| `mean-block`, private memory in MB | 7.3, 7.1, 7.1 | **8.8, 8.7, 8.6** |
| CPU time of the whole turn, s | 270, 258, 246 | **325, 316, 326** |

Replay took **2.2 to 2.6 µs** a transaction on one core against 1.9 to 2.2, since it checks a page for each row that it finds. A live swap now takes one more round trip from its maker to a provider, which was not timed.
One provider that hangs delays each start and wake by **8 to 10 s**, where `7457b59` waited 1.5 s. The model gives 8.0 s.
It also delays an order with [a new bare key](../docs/reference/idempotency.md#keys-of-your-own) by up to 5 s.

## Catching up before runs had names

Each cell gives cable, DSL and mobile lines. Nodes use [run proofs](../docs/spec/run-proofs.md), as they do by default. The floors are for 30 KB a block.

| Scenario | Target | Floor | Modelled, 2,000 nodes | Release |
|---|---|---|---|---|
| `home-wake`: 514 blocks | 2.5, 6.5, 18 | 1.4, 4.5, 14 | **2.8**, 5.5, 13.8 (`c62c0f2`) | 81, 80, 177 |
| `home-trade`: that and a purchase | 3.5, 8, 20 | As above | 3.2, 6.2, 14.4 (`c62c0f2`) | Not run |
| `home-weekend`: 3,600 blocks | 15, 40, 120 | 9, 29, 88 | 11.1, 30.5, 86.8 (`5457129`) | 880 to 1,060, over all lines |
| `home-weeks-away`: 28,800 blocks | 120, 330, 950 | 69, 230, 690 | 77, 250, 677 (`e565436`) | Median over 600 |
| `home-release-storm`: a cold network | 45, 50, 70 | 3.3, 11, 33 for one node | 35, 35, 56 (`5457129`) | 920 to 960, over all lines |

**`home-wake` misses its target on cable.** [Measured](run-transfer.md#what-each-change-gains) with 80 nodes and real proofs at `f080c90`, the slowest cable node took **2.4 to 2.6 s**, with a tenth or a fifth of the nodes returning.
With a tenth, DSL took 5.2 to 5.5 s, and mobile 14.8 to 15.8 s. The ledger is ready in time, and the wallet's last lookup is not.

Those catch-ups received 30.8 KB a block, against a target of 33 KB and the release's 95 KB. Modelled ones receive about 29 KB, which is why some beat their floor.
**On [traffic shaped like Kestrel's own wallets'](run-format.md), the run alone is 35.3 KB a block, and misses the target.**

## The standard world against 0.2.0

0.2.0, here called the release, and `c946a08` took turns three times, with 500 real nodes and a fresh seed for each run, on a 32-core AMD EPYC that ran nothing else. The change is that of the median p99.

| Scenario | Target | Build | p99 of each run | Change | p50 | Copies | Private memory, MB | Peak host CPU |
|---|---|---|---|---|---|---|---|---|
| `mean-block` | 1.5 | `c946a08` | 0.604, 0.600, 0.600 | **48% slower** | 0.40 to 0.41 | 14.2 to 15.0 | 7.9 to 8.0 | 28 to 31% |
| | | Release | 0.414, 0.404, 0.406 | | 0.35 to 0.36 | 12.2 to 12.8 | 5.2 | 13 to 21% |
| `full-block` | 3 | `c946a08` | 1.632, 1.648, 1.648 | **11% slower** | 1.46 to 1.48 | 8.6 to 8.8 | 10.4 to 11.0 | 69 to 71% |
| | | Release | 1.520, 1.488, 1.488 | | 1.37 to 1.40 | 8.8 to 9.6 | 8.8 to 9.0 | 25 to 33% |
| `reorg-storm` | 3 | `c946a08` | 1.744, 1.720, 1.728 | 9% slower | 1.57 to 1.59 | 13.2 to 15.2 | 8.6 to 8.9 | 79 to 82% |
| | | Release | 1.584, 1.584, 1.560 | | 1.50 to 1.51 | 13.6 to 13.8 | 5.3 to 5.4 | 30 to 35% |

**Mean and full blocks are over 10% slower than in the release**, though every run met its target. The three scenarios also took 1.9 times the release's CPU time, the lab's included.
[Single runs on 8 cores](transport.md#dead-peers-and-the-cost-of-an-idle-connection) were **26 to 42% slower** with 80 nodes, and up to **77%** with 300, which saturated that host.
A likely cause is that QUIC has a congestion window, and the lab's standard TCP has none. The other standard scenarios have not been compared this way.

## On the way to 0.5.0

This was the performance page at `3896c661`. It mixes many builds, and "now" means the build of that row. A commit beside a figure is the one that was run, or the one that recorded the run.
Waits are p99, in seconds, and misses are bold. 0.4.0 is `a42652a4`, and the baseline is `481b82b`.

### Against 0.4.0

0.4.0 and `656c924e` took turns three times on a 32-core AMD EPYC, with real processes, no proofs and seeds 7201 to 7203. Each turn ran seven scenarios side by side, and the host peaked at 98% CPU.
Six had `--nodes 100 --size small`. The bad day had 75 nodes in the home world. Two providers were stopped and two hung, and a minute later 30 of the nodes woke from a nap of 10 blocks and bought.

| | Target | 0.4.0 | `656c924e` |
|---|---|---|---|
| Bad day: ready after the nap | 3 | 45.7, 45.6, 45.7 | **3.10**, 2.47, 2.55 |
| Bad day: from the wake until bought | | 47.4, 47.8, 47.6 | 4.4, 4.0, 3.5 |
| Bad day: a new block | 1.2 | 39.0, 38.8, 39.1 | 0.58, 0.70, 0.79 |
| Bad day: three blocks replace two | 2 | 35.0, 34.8, 35.1 | 0.92, **2.31**, 1.02 |
| `home-block`: a mean block | 1.2 | 0.73, 0.71, 0.67 | 0.80, 0.81, 0.71 |
| `home-block`: a full block | 2 | 1.22, 1.34, 1.31 | 1.31, 1.29, 1.22 |
| `home-reorg` | 2 | 3.31, 4.02, 3.12 | **2.16, 2.02, 2.05** |
| `mean-block` | 1.5 | 0.44, 0.46, 0.46 | 0.43, 0.44, 0.43 |
| `full-block` | 3 | 1.27, 1.31, 1.29 | 1.02, 1.18, 1.11 |
| `reorg-storm` | 3 | 1.15, 1.12, 1.13 | 0.98, 1.00, 0.97 |
| `wake` | 8 | 4.51, 4.46, 4.49 | 4.29, 4.35, 4.25 |

In [one run of 40 nodes](wake-ups.md#a-second-pass) on a busy machine, a following node took **0.65** of 0.4.0's CPU time when idle (target 0.35). It took **0.89** for a mean block, **1.00** for a full one and **1.08** for a reorganisation (target 0.5). Its number of packets bounds that.
[A proven catch-up](catch-up-cpu.md) takes about **3.7 ms** of CPU time a block (target 1): 3.0 ms with filler for proofs, and 0.7 ms for a real proof's check, timed apart.

### The home world, from 0.3.0 on

[The home world](../docs/lab/README.md#homes) has uneven lines that lose packets, routers in front of most laptops, and a wallet in every node. Measured runs used 8-core machines.
0.2.0's figures are modelled with 2,000 nodes and no wallets. Where the model was compared with real lines, its waits were 2 to 15% too short.

#### New blocks

| Event | Target | Floor | Measured, 80 nodes, `7536894` | Measured, 160 nodes, `f1e1e93` | Modelled, `d57aea7` | 0.2.0 |
|---|---|---|---|---|---|---|
| A mean block, in `home-block` | 1.2 | 0.37 | 0.57 | 0.86 | 0.84, with 200,000 nodes | 17 |
| A full block, in `home-block` | 2 | 0.80 | 1.40 | 1.64 | 1.62, with 200,000 | 18 |
| `home-reorg`: 7 blocks replace 6, and 6 providers lie | 2 | About 0.8 | 1.42, 1.65, 1.94 | **2.05** | 1.72, with 60,000 | 20 |

The 160 nodes ran with seed 59101 on [two machines](../docs/lab/README.md#on-many-machines), and their providers on a third. Those hosts peaked at 97 to 100% CPU.
That build had a change for late providers, `5163445`, which has since been removed.
The runs with 200,000 nodes are of a build just before `be2e28e`. A measured reorganisation at `d57aea7` took **2.12 s**. Modelled nodes that block UDP took 0.76, 1.61 and 1.75 s. A provider sent at most 16.6 copies of a block, against a limit of 20.

The world's shares are assumptions, so [each was halved and doubled](home-blocks.md#other-worlds) in the model. These worlds miss:

| World | Full block | Reorganisation |
|---|---|---|
| Half as many routers are open or map a port | 1.94 | **2.27** |
| Twice as many pick ports at random | **2.32** | **2.75** |
| Twice as many lines are cable, for the nodes that block UDP | 1.72 | **2.15** |
| Only 0.5% of 60,000 nodes can be dialled | **14.5**, with **197 copies** | Not run |

#### Bad days

These are [single modelled runs](bad-days.md) of `scenarios/day-*.toml`, on builds from `f0fca41a` to `17f32c0d`. Each provider has been bad for over a minute. Targets are in brackets.

| Day | Nodes | After a nap | After a block | After a reorganisation | Until bought |
|---|---|---|---|---|---|
| `good` | 2,000 | 2.18 (2.2) | **0.84** (0.8) | **1.60** (1.3) | 0.51 (0.6) |
| `stopped` | 20,000 | 2.83 (3) | **1.29** (1.2) | 1.70 (2) | 0.44 (1) |
| `dissent` | 2,000 | 2.27 (3) | 0.83 (1.2) | 1.57 (2) | 0.89 (1) |
| `ignoring` | 600 | 3.68 (5) | 0.84 (1.2) | 1.38 (2) | 0.60 (1) |
| `slow6` | 600 | 7.07 (9) | 6.75 (7.5) | 6.62 (8) | 0.61 (1) |
| `flap`, with pauses of 20 s | 600 | 16.4 | 16.4 | 16.5 | 0.60 (1) |
| `mix` | 600 | 3.76 (4.5) | 2.29 (3.5) | 2.26 (4) | 0.60 (1) |

The first block after a provider stopped held base-coin totals for 30 s. In `day-mix` a provider sent **21** copies of a block, against a limit of 20.

These are [larger modelled runs](large-model-runs.md):

| Scenario | Nodes | Target | Result |
|---|---|---|---|
| `late-provider-collapse` | 200,000 | 1.5 | 1.33, with 15.8 copies |
| `home-burst`, for 15 s of its 4 minutes: ready after a nap | 30,000 | 4 | 2.40 |
| `storm-wake`: ready after a night, while a provider answers no wallet | 200,000 | 2.8 on cable | **30% had no base-coin total by the end.** [A fix](unhelpful-providers.md) has been tried only at a small size |
| `storm-reorg`: the reorganisation | 50,000 | 2 | 1.93 |
| The same run: blocks soon after a provider begins to dissent | 50,000 | 1.2 | **67** |

#### Catching up

Each cell gives cable, DSL and mobile lines. Nodes use [run proofs](../docs/spec/run-proofs.md), as they do by default. These are [single modelled runs](names.md) at full size, with up to 2,000 nodes. The floors are for 16 KB a block.

| Scenario | Target | Floor | Now | KB a block (target 18) | 0.4.0 |
|---|---|---|---|---|---|
| [`home-wake`](interim-runs.md): 514 blocks | 1.8, 3.6, 10 | 0.8, 2.4, 7.5 | **2.3**, 3.5, 9.6 | **20.5** | 2.8, 6.2, 17 |
| The same with `traffic = "wallets"` | | | 2.6, 5.4, 15.1 | **33** (target 22) | |
| `home-trade`: a night and a purchase | 2.3, 4.2, 11 | | 2.3, **4.8, 13.1** | | 3.2, 6.2, 14.4 |
| `home-weekend`: 3,600 blocks | 7, 19, 58 | 4.8, 15, 47 | **9.3**, 18.3, 53.9 | 17.7 | 11, 31, 87 |
| `home-weeks-away`: 28,800 blocks | 45, 145, 420 | 37, 123, 368 | 40, 129, not run | 16.1 | 77, 250, 677 |
| [`home-release-storm`](home-storm.md): a cold network | 12, 15, 30 | 1.8, 5.9, 18 | **19, 21, 34** | | 35, 35, 56 |
| [`full-night`](home-storm.md#a-full-night-is-bound-by-its-bytes): 514 full blocks | 10, 26, 75 | | **23, 32, 95** | | 37, 38, 110 |

Only the first row, with 200 nodes, is of the present rule for the newest blocks. The wallets' traffic and the full night would now take more bytes. Only four nodes returned from the three weeks.

Without proofs a block is about 90 KB. The target is then 1.3 times its download time, or twice the storm's target. These runs are of [earlier builds](history-shares.md#results).

| Without proofs | Target | Wait |
|---|---|---|
| `home-wake`, measured | 4.8, 16, 48 | **5.4**, 14.3, 40.4 |
| `home-weekend`, modelled | 34, 112, 337 | **132**, **147**, 273 |
| `home-weeks-away`, modelled before relays shared history | 270, 900, 2,700 | **594**, 776, **gave up** |
| `home-release-storm`, modelled | 90, 100, 140 | **108**, **108**, **155** |

### The standard world

Here every line is 100/20 Mbit/s and 80 ms with no loss, a fifth of the nodes relay, and there are no wallets. No scenario should be over 10% slower than [in 0.4.0](#against-040).

#### The baseline and b72c6db

The baseline and `b72c6db` took turns three times, with 1,000 real nodes and a fresh seed for each run, on an otherwise idle 32-core AMD EPYC.

| Scenario | Target | Floor | `b72c6db` | Its copies | Baseline | Its copies |
|---|---|---|---|---|---|---|
| `full-block` | 3 | 1.6 | 2.01, 2.01, 1.98 | 10 to 11 | 33.0, 27.3, 21.1 | 316 to 535 |
| `reorg-storm` | 3 | 1.4 | 2.32, 2.11, 2.13 | 15 | 47.4, 46.6, 48.1 | 378 to 760 |

The host peaked at 100% CPU under `b72c6db`, so those waits partly measure the host. Under the baseline it peaked at 26 to 44%.

### Failures, trading and the laptop

| | Target | Now | 0.2.0 | Method |
|---|---|---|---|---|
| A full block just after a quarter of the nodes and 6 providers vanish | 3 s | **15.3 s** | 2.3 s, in the standard world | `home-vanish`, modelled, 200 nodes, `508e31e` |
| A reorganisation within about 80 s of a provider's freezing, until the base-coin total is current | 2 s | **2.9 s** | 1.2 s at 0.3.0 | `home-reorg`, small, modelled, 100 nodes, `b488b96` |
| The first block after 11 providers vanish | 12 s | 10.4 s | 25 to 33 s | `providers-gone`, modelled, 200,000 nodes, `0f7e480` |
| The fleet's return after all providers were away | 5 s | 1.0 s | 14 s | `outage`, likewise |
| Each later block while 11 providers are gone | Nothing extra | **10.3 s** | Up to 1.8 s extra | `providers-vanish`, modelled, 100 nodes, `ac87503` |
| From taking an offer to a miner's mempool | 1 s | 0.28 to 0.76 s | | [`market`](trading-turns.md), six measured runs of 100 to 400 nodes, `c62c0f2` |
| The same for part of a live quote | 1 s | **1.1 to 4.1 s** | | The same runs, on a nearly saturated host |
| Part of a live quote in the home world, with four bad providers | 1.2 s | 1.14 s | | `home-fleet-outage`, modelled, 160 nodes of which 80 trade, `50da5754` |
| The same on loopback, when the three best makers have just gone to sleep | 2.5 s | 1.53 s | `busy` after 15 s | [Measured](makers.md#sleeping-makers), the slowest of six, `50da5754` |
| Taking an offer, and part of a live quote, on three machines | 1 s | 0.52 s and **1.46 s** | | `market`, measured, 160 nodes, `f1e1e93` |
| Until bought, at 63, 200 and 1,250 orders a second, with four providers down. Every order bought | 2, 4 and 15 s | 0.58, 0.63 and 1.43 s | | [`trading-hour`, `price-crash` and `price-crash-hard`](lost-races.md#results), modelled, 2,500 to 5,000 nodes, `5a5b702e` |
| Swaps in one block by a maker with one deposit, who re-prices every 2 s | 50 | 50, if the deposit was split a block before; otherwise **20** | 1 | [Measured](market-making.md) beside `litecoind`, `1c7a696` |
| One maker's fills in a block, with six takers who have 1 to 4 coins each | 120 | 126 to 241 | 62 to 79 | [Measured](makers.md#keeping-chains-apart) beside `litecoind`, `50da5754` |
| Delay that serving history adds, on uplinks of 2 to 100 Mbit/s | 50 ms | 10 to 41 ms; **112 ms** at worst | Not measured | [Measured](uplink.md#results) behind a deep queue, `b4aadb7` |
| Private memory of a following node with a wallet | 25 MB | 7 to 10.5 MB | 10 to 18 MB | Measured at rest, `b4aadb7` |

The first row misses because the base-coin total [waits 45 s from a silent provider's last statement](../docs/spec/search.md#slow-providers). That provider may be the only honest one.
An upload that begins while history fills the line waits up to **200 ms** during its first two seconds.
One provider that [disputes a proof](disputes.md) and falls silent adds **10 s** to a catch-up.

### Loss, with QUIC

An ordinary node [fetched 15 MB](transport.md#the-two-designs-in-the-real-node) from 14 providers and 60 relays, over an emulated line of 100 Mbit/s and 80 ms. The floor is 1.2 s, and the commit `b4aadb7`.

| Median wait | No loss | 1% each way | Ratio (target 1.2) |
|---|---|---|---|
| QUIC, five runs | 1.90 | 2.01 | 1.06 |
| TCP with Reno, where UDP is blocked, seven runs | 2.49 | 3.55 | **1.43** |

Those runs had no proofs. With them, 0.5% loss makes a modelled catch-up over TCP take **1.34 times** as long.

### The quick provers

One proof for 30 mean blocks is 169 KB, in place of 1.9 MB of txids, and its prover needs 7.1 GB. These are [three runs each](prover-speed.md) of `kestrel lab bench run --load mean --blocks 30`, on six cores of an AMD EPYC.

| | Target | A release archive | An ordinary `cargo` build | 0.4.0 |
|---|---|---|---|---|
| Making it | 30 s | 15 to 21 s | 48 to 49 s | 240 to 253 s |
| Checking it, on one core | | 26 to 37 ms | The same | 34 ms |

### Older figures

Nothing newer replaces these. All were measured, the first four on a 32-core AMD EPYC, and each link has the method.

| What | Commit | Result |
|---|---|---|
| [Replay](#replay) of full blocks: `kestrel lab bench replay` | `0c638b8` | One core replays 429,000 to 478,000 token transactions a second. Eight are 4.0 to 4.4 times as fast (target 4). Replay takes **4.2 to 4.4 times** as long as plain hashing (target 1.5) |
| [A million blocks](#a-million-blocks): `kestrel lab history` | `b09afa5` | They took 35 minutes, 17 MB of private memory and 3.0 GB of disk. A restart took 0.31 s (target 0.5 s) |
| [A balance call](#one-node-and-one-provider) while blocks arrive: `kestrel lab bench node` | `557e1e6` | The p99 was 0.38 ms (target 2 ms), and up to **4.5 ms** with no idle core |
| [A wallet with 100,000 swaps](#a-large-wallet): `kestrel lab bench wallet` | `00e6ec7` | A balance or an order takes 35 to 52 ms. After a restart, wallet calls wait **0.9 to 1.2 s** (target 0.5 s) |
| [50,000 real nodes](#50000-nodes) on 84 machines, with six providers lying | `8a00aae` | All 1,649,292 replies were right. The hosts were saturated: a mean block took **6.9 s**, a full one **33 s** and a reorganisation **49 s**, with up to **444 copies** |

## Release 0.5.0

These are the figures of 0.5.0, beside those of 0.4.0. Waits are p99, in seconds. A cell gives the range of three seeds unless its section says otherwise, and is bold if any run missed the target of that time. No run had a wrong balance.
[The builds and the method](figures.md#the-figures-of-050) have their own page, as do [the runs on many machines](scale.md#the-home-world-on-a-bad-day).

### Bad days in 0.5.0

[The home world](../docs/lab/README.md#homes) has uneven lines that lose packets, routers in front of most laptops, and a wallet in every node. A nap is 10 blocks.

These runs had 75 real nodes. Two of the 14 providers were stopped and two hung, and a minute later 30 of the nodes woke and bought. The floors are for a mobile line.

| Measured | Target | Floor | 0.5.0 | 0.4.0 |
|---|---|---|---|---|
| After a nap | 3 | 1.85 | **2.5–3.03** | 46 |
| From the wake until bought | | | 3.1–3.7 | 47–48 |
| After a block | 1.2 | 0.37 | 0.53–0.62 | 39 |
| After three blocks replace two | 2 | 0.5 | 0.97–1.0 | 32 |

In the next two tables, providers have been bad for over a minute, and 0.4.0's figures are in brackets. Seven blocks replace six in the reorganisation, whose floor is 0.82 s. The buyers are awake.

**Measured,** with 50 nodes. Each version's runs were side by side, in a sitting of its own:

| One provider | After a nap | After a block | After a reorganisation | Until bought | Targets |
|---|---|---|---|---|---|
| Is healthy: `good` | **2.4–2.6** (3.7) | 0.61–0.74 (0.65–1.5) | **1.3–1.4** (1.5–1.7) | **0.95–0.97** (1.3–2.9) | 2.2, 0.8, 1.3, 0.6 |
| Is stopped: `stopped` | 2.5–3.0 (46) | **0.48–2.0** (43–45) | 1.4–1.7 (8.0–10.1) | 0.93 (1.3–1.8) | 3, 1.2, 2, 1 |
| Dissents from every block: `dissent` | 2.3–2.9 (40) | 0.64–0.78 (44) | 1.4–1.6 (never) | **0.94–1.1** (never) | 3, 1.2, 2, 1 |
| Answers no wallet: `ignoring` | 3.2–3.6 | **0.77–1.8** | **1.8–2.2** | 0.97 | 5, 1.2, 2, 1 |
| Is 6 s slow: `slow6` | **7.8–11.3** (16.7–17.5) | 6.8 (12.4–14.1) | 6.9 (14.1–14.5) | 0.93–0.96 (13.6–13.9) | 9, 7.5, 8, 1 |
| Hangs for 20 s of every 40: `flap` | 14.5–18.2 (18.7–21) | 16.5–16.6 (17.0–17.2) | 16.2–16.7 (16.8–17.2) | 0.95–0.97 (16.1–18.8) | 20, 20, 20, 1 |
| Six are bad, one of them 2 s slow: `mix` | 3.6–4.4 (46–47) | 2.2–2.3 (41–42) | 2.4–2.8 (5.7–8.2) | **1.04–1.1** (4.1–6.4) | 4.5, 3.5, 4, 1 |

**Modelled,** with 1,000 nodes, from `scenarios/day-*.toml`:

| One provider | After a nap | After a block | After a reorganisation | Until bought | Targets |
|---|---|---|---|---|---|
| Is healthy: `good` | **2.0–2.22** (2.3–2.4) | **0.76–0.83** (0.80–1.5) | **1.4** (1.4) | **0.60–0.78** (0.59–1.1) | 2.2, 0.8, 1.3, 0.6 |
| Is stopped: `stopped` | 1.9–2.0 (45–46) | 0.80–0.85 (42–44) | 1.4 (7.1–8.1) | 0.44–0.58 (0.59–0.88) | 3, 1.2, 2, 1 |
| Dissents from every block: `dissent` | 2.0–2.1 (40–42) | 0.80–0.81 (44) | 1.4–1.5 (never) | 0.44–0.78 (1.3–2.0) | 3, 1.2, 2, 1 |
| Answers no wallet: `ignoring` | 3.0–4.1 | 0.84–1.0 | 1.4 | 0.44–0.58 | 5, 1.2, 2, 1 |
| Is 6 s slow: `slow6` | **7.2–12.5** (14.1–14.5) | 6.8 (9.9–10.6) | 7.0 (9.3–9.5) | **0.55–1.3** (7.0–7.7) | 9, 7.5, 8, 1 |
| Hangs for 20 s of every 40: `flap` | 13.9–15.6 (19.7–20) | 16.5 (16.5–16.6) | **20.4–24** (16.6–16.8) | 0.45–0.77 (12.0–16.3) | 20, 20, 20, 1 |
| Six are bad, one of them 2 s slow: `mix` | 3.1–3.3 (48) | **2.3–4.6** (43) | 2.3 (7.8–8.5) | 0.46 (2.6–3.9) | 4.5, 3.5, 4, 1 |

- Mobile lines bound a good day. Relays get a reorganisation's blocks only after 0.6 to 0.8 s, and [lost packets make some data come twice](bad-days.md#open).
- 0.5.0's measured buyers take a preview first and order with its key, as the command and the page do. The wait includes both calls. 0.4.0's lab used a [bare key](../docs/reference/idempotency.md).
- In `flap`, a wait should end with the pause. The modelled reorganisation outlasts it, and **is slower than in 0.4.0**. That has not been traced, nor have the other misses on a bad day. A block's wait also counts nodes that are still waking.
- An awake node should have its KST within 1.2 s of a block. It does in the model, but real nodes took **up to 2.2 s** in `slow6`, `flap` and `mix`.
  `/v1/wallet/balance` waits up to 1.5 s for the base coin before it answers. `/v1/balances` does not wait.
- A provider should send at most 20 copies of a block. In the modelled `mix` one sent **26–35** (25–28), probably because waking nodes find free places in so small a fleet.

### Blocks and reorganisations in 0.5.0

These were measured with `--nodes 100 --size small --proofs off`. The last four are in the *standard world*, where every line is 100/20 Mbit/s and 80 ms with no loss, and there are no wallets.
There, no scenario should be over 10% slower than in 0.4.0.

| Measured | Target | Floor | 0.5.0 | 0.4.0 |
|---|---|---|---|---|
| `home-block`: a mean block | 1.2 | 0.37 | 0.67–0.73 | 0.66–0.73 |
| `home-block`: a full block | 2 | 0.80 | 1.1–1.2 | 1.2–1.3 |
| `home-reorg`: 7 blocks replace 6, and 6 providers lie | 2 | 0.82 | 1.6–1.9 | 3.2–3.5 |
| `mean-block` | 1.5 | | 0.38–0.44 | 0.42–1.1 |
| `full-block` | 3 | | 1.0–1.1 | 1.1 |
| `reorg-storm` | 3 | | 0.94–1.1 | 1.1–1.2 |
| `wake`: 514 blocks | 8 | 3.7 | 4.3 | 4.5–5.0 |

The *baseline* is Kestrel's first design, in which providers send every block to every node. It cannot play the home world. These runs had 1,000 real nodes, and a slightly earlier build of 0.5.0.

| Measured | Target | Floor | 0.5.0 | Its copies of a block | Baseline | Its copies |
|---|---|---|---|---|---|---|
| `full-block` | 3 | 1.6 | 2.5–2.9 | 9–11 | 24–37 | 316–603 |
| `reorg-storm` | 3 | 1.4 | 2.2–2.7 | 15 | 48–49 | 403–685 |

The host peaked at 93 to 99% CPU under 0.5.0, so those waits partly measure the host. Under the baseline it peaked at 25 to 34%.

### Catching up in 0.5.0

These were modelled in the home world with `--size full` and 200 to 500 nodes. Nodes take [run proofs](../docs/spec/run-proofs.md), as they do by default. The floors are for 16 KB a block, and 0.4.0's figures are in brackets.

| Modelled | Cable | DSL | Mobile | Targets | Floors | KB a block |
|---|---|---|---|---|---|---|
| `home-wake`: a night of 514 blocks | **2.3–2.8** (2.5–2.8) | **3.9–4.0** (5.7–5.8) | **9.9–11.0** (15.6–17.0) | 1.8, 3.6, 10 | 0.8, 2.4, 7.5 | **22** (34–35) |
| The same with `traffic = "wallets"` | 2.7–4.1 | 5.6–6.1 | 15.9–17.5 | | | **35** |
| `home-trade`: a night, until bought | **2.4–2.9** (2.9–3.0) | 4.1 (6.0–6.1) | **11.5–11.8** (16.5–17.2) | 2.3, 4.2, 11 | 0.8, 2.4, 7.5 | |
| `home-weekend`: 3,600 blocks | **10.3–11.7** (17.6–19.3) | 17.3–18.0 (29–30) | 52–53 (88–89) | 7, 19, 58 | 4.8, 15, 47 | 17.0 (29) |
| `home-release-storm`: a cold network | **13.3–15.0** (31–33) | **14.8–16.3** (28–31) | 25–27 (47) | 12, 15, 30 | 1.8, 5.9, 18 | **18.2** (29) |
| `full-night`: 514 full blocks | **30–35** (33–43) | **34** (37–39) | **97–98** (107–109) | 10, 26, 75 | 7.5, 25, 75 | 234–235 (261–267) |

- The target for a mean block is 18 KB. A night misses that because [the blocks at its two ends](interim-runs.md) come without proofs, at 90 KB each.
- On wallets' traffic the target is 22 KB. About 17 KB of such a block are [fresh keys](names.md#young-and-old-ledgers), which cannot be compressed.
- The slowest nodes on cable block UDP, and loss holds each TCP connection to about 1.8 Mbit/s.
- [Relays' uplinks](home-storm.md) bound the storm, since newcomers have nothing to give yet. These runs have only its first arrivals, and a longer storm is slower.
- A full night's target is its proven runs' bytes, and leaves room for nothing else.

Real nodes are slower than modelled ones. With real proofs and a slightly earlier build, 20 of 200 nodes returned from a night in **3.3–5.6**, **4.5–5.0** and **12.6–13.0**, at **24 KB** a block.
Those three runs had one seed, and the host was short of CPU in two.

### Swaps in 0.5.0

These were modelled with 2,500 nodes. The price is the mean's excess over that of one queue that serves the best rows in turn. 0.4.0's figures are in brackets, and its waits leave out the orders that lost.

| Modelled | Orders that bought | Until bought | Price, % | Targets |
|---|---|---|---|---|
| `trading-hour`: 63 orders a second | 100% (74–77%) | 0.57–0.58 (0.81–0.82) | 0.02 | 99.5%, 2, 0.5 |
| `price-crash`: 200 a second | 100% (53–54%) | 0.64–0.76 (2.2–2.6) | 0.06 | 99%, 4, 0.5 |
| `price-crash-hard`: 1,250 a second | 100% (28%) | 0.78 (4.4–4.9) | 0.06–0.08 | 99%, 15, 0.5 |

The block of `trading-hour` took **0.80–0.82** (0.64–0.68), which is over 10% slower. It holds a third more swaps, now that no order loses. With as many swaps as in 0.4.0, it took 0.70.

### Crowds and failures in 0.5.0

| Modelled | Nodes | Target | 0.5.0 | 0.4.0 |
|---|---|---|---|---|
| `late-provider-collapse`: a block while one provider is a block late | 10,000 | 1.5 | 1.2–1.3 | 6.5 |
| `home-burst`: a nap, in the first 1.5 s of 1,100 arrivals a second, with four providers down | 3,000 | 4 | **6.2–6.6** | 45 |
| The same run: a block, 4 s later | 3,000 | 2.2 | **2.9–3.2** | 42 |
| `home-vanish`: a full block just after a quarter of the nodes and 6 providers vanish | 200 | 3 | **38** | 40 |
| `providers-gone`: the first block after 11 providers vanish | 200 | 12 | 10.4 | 10.3–10.4 |
| The same run: the next block | 200 | 1.5 | **10.2** | 10.2 |
| `outage`: a block just after all providers return | 200 | 5 | 2.5–3.2 | 2.8–3.6 |

- In so small a burst, more nodes arrive than are awake to serve them. Only two of its runs finished in the time allowed.
- A base-coin total [waits 45 s from a silent provider's last statement](../docs/spec/search.md#slow-providers), since that provider may be the only honest one. That bounds `home-vanish`, and the start of any provider's outage.
- While most providers are silent, each block waits out the 10 s of a [cross-check](../docs/spec/cross-check.md).

### A node's costs in 0.5.0

These are milliseconds of CPU time, as means over 40 real nodes in the home world. Both versions ran at the same time, and the figures include the lab's shaping of lines.

| Measured | Floor, estimated | 0.5.0 | 0.4.0 | Ratio | Target |
|---|---|---|---|---|---|
| An idle minute | 5 | 27–29 | 41 | **0.65–0.70** | 0.35 |
| A mean block | 3 | 20–22 | 23 | **0.90–0.92** | 0.5 |
| A full block | 10 | 61–63 | 61–64 | **0.94–1.01** | 0.5 |
| A reorganisation | 15 | 70–75 | 72–82 | **0.91–0.97** | 0.5 |
| A start, 32 blocks behind | | 340–364 | 435–441 | **0.77–0.83** | 0.5 |

[A node's packets and wake-ups](wake-ups.md#a-second-pass) bound these, and both follow from its number of peers. Its private memory was 9.0–9.1 MB (8.5–8.6 in 0.4.0), against a target of 12.

## Release 0.7.0

These parts of that page have since been measured again.

### One trader

These are three runs of each version, in turns, with 100 real nodes on 14 cores of an AMD EPYC, and `--size small --proofs off`. The journal has [the scenarios and every run](figures.md#the-figures-of-070). The machine's host disturbed one pair of runs, in which every wait of 0.7.0 is void.
They are in [the home world](../docs/lab/README.md#homes), which has uneven lines that lose packets, routers in front of most laptops, and a wallet in every node. A nap is 10 blocks, and in the reorganisation seven blocks replace six.

| On a good day | Target | 0.7.0 | 0.6.0 |
|---|---|---|---|
| An awake node, until it has bought | 0.7 | **0.55–0.82**, two void | 1.6–3.1 |
| A nap, until it has bought | 2.4 | **2.7–2.9** | 4.2–5.0 |
| A nap, on cable | 1.0 | **1.3–1.5** | 1.4–2.0 |
| A nap, on a mobile line | 1.9 | **2.6–2.7** | 2.6–3.7 |
| A mean block | 0.8, and no slower | **0.68–1.1** | 0.72–1.5 |
| A reorganisation | 1.3, and no slower | **1.8–2.6**, void | 1.5–3.2 |

On the bad day six of the 14 providers fail: two stop, one hangs, one is 2 s slow, and two lie.

| On a bad day | Target | 0.7.0 | 0.6.0 |
|---|---|---|---|
| An awake node, until it has bought | 0.9 | 0.56–0.79 | 4.9–6.6 |
| A nap, until it has bought | 3.6 | **3.0–4.0** | 8.1–8.5 |
| A nap | 4.5 | 2.8–3.8 | 4.5–6.5 |
| The first block after the providers fail | 3 | **3.3–4.7**, void | 38–39 |
| A later block | 3.5 | 2.3 | 2.2–3.2 |
| A reorganisation | 4 | 2.4, void | 2.4–3.8 |

The good day's mean block and the bad day's purchase after a nap missed their targets only in the disturbed run. In the other two pairs, the good day's reorganisation was **16 and 37% slower** than in 0.6.0. The journal says [what holds a nap back](naps.md#what-stands-in-the-way).
Part of the gain in buying after a nap is that the lab's buyer now asks for its preview at the wake, as the command does.

The same sitting played two scenarios of the *standard world*, where every line is 100/20 Mbit/s and 80 ms with no loss. They may be at most 10% slower than in 0.6.0.

| Scenario | Target | 0.7.0 | 0.6.0 | Ratio for each seed |
|---|---|---|---|---|
| `mean-block` | 1.5 | 0.41–0.61 | 0.43–0.44 | 0.93, 1.05, and **1.42** when disturbed |
| `reorg-storm` | 3 | 0.93–1.1 | 1.0–1.5 | 0.79–0.92 |

### On many machines

[`home-fleet` ran once with 200,000 real nodes](scale.md#with-datagrams-and-tables), on 256 virtual machines with up to 108 nodes to a core, at the small size, without proofs and on an earlier build. One provider was dead, one hung, one was frozen and one lied. Every wait is void.

| What | Result |
|---|---|
| Safety | All 18,742,989 balances were right |
| [Promise 2](../docs/promises.md#2-a-node-is-current-or-says-that-it-is-not) | **Broken:** nodes were unsynced for over 120 s 191,553 times, and 48 said that they were synced at a stale block. [The likely cause of that](bugs/jammed-node-stays-synced-too-long.md) is fixed |
| Starts, at 531 a second | 9.5 s. Honest providers were offered a mean of at most 7 Mbit/s |
| A full block | **197 s.** Nine nodes in ten stopped being synced |
| Purchases during the jam | **262 of 2,000** bought |
| Ten minutes after that block | 97% of the crowded nodes were synced again |

The machines' own links probably set the jam off, since they lost about a fifth of the packets at the full block. Kestrel kept it going: a node that hears no provider through its relays calls all 14, and nothing bounds that across a fleet.
With 5,400 nodes on equally crowded machines, the same scenario kept every promise.
[A later build](scale.md#the-jam-on-nine-machines) still jams: 1,728 real nodes that stood for the fleet, on capped links that lost a fifth of their packets for three minutes, were unsynced for over 120 s **340 times**. None gave a wrong or stale answer, and all were synced 50 s after the loss ended.

### A scaled fleet

In [a scaled fleet](../docs/lab/README.md#a-scaled-fleet), 220 real nodes load the providers as 200,000 would, and four providers are bad. These are [single runs](turns.md#the-targets) on six cores of a busy machine, also from before that sooner dial.
**Much of the gain over 0.6.0 may be the lab's,** which no longer multiplies the traffic of a provider's few lasting connections.

| Scenario | Target | 0.7.0 | 0.6.0 |
|---|---|---|---|
| `scaled-wake`: all wake within a minute, after 10 blocks | 5 | [3.1, void, on an earlier build](full-line.md#the-fleets-targets). **8.5** before the lab's change | 78 |
| `scaled-wake-30`: the same after 30 | 10 | 8.3 | 304 |
| `scaled-orders`: 1,250 orders a second | 99% bought, in 15 | All 165, in 4.0, void | One in six failed |
| A block during those last two | 3 | 1.1 and 1.5, void | 20–120 |
| `scaled-reorg`: 6 blocks, and 20 | 2 and 5 | 1.7 and 2.9, void | 18–35 for 20 |
| `scaled-seven-down`: a block | 25, with no line over 70% | **28.5, and 80%** | 30 to over 50 |

At [three times that load](turns.md#three-times-the-fleet) every promise held, and all waits were void. The wake after 30 blocks took **99 s** against a target of 60, and **88 of 165** orders failed. With seven providers down, **one wait never ended**.

### Modelled crowds

These are [single modelled runs](large-model-runs.md#the-wake-and-the-liars-at-200000), and every promise held in each. Three figures are for cable, DSL and mobile lines. The targets are for 200,000 nodes, and waits grow with the fleet.

| Scenario | Nodes, and `--size` | Target | 0.7.0 |
|---|---|---|---|
| `storm-reorg`: a reorganisation on a bad day | 200,000, full | 2 | **2.3.** The first two blocks after a provider began to dissent took **65** |
| `all-wake`: all wake from a nap within a minute | 200,000, small | 5 | **5.6** |
| `liars`: a block that one honest provider serves | 200,000, small | 2 | **2.1** |
| `storm-wake`: nine hours asleep, on a bad day | 40,000, full | 2.8, 4.6, 11 | **3.2, 5.5, 12.1** |
| `home-burst`: a nap, at 1,100 arrivals a second | 25,000, full | 4 | 3.1 |
| `storm-release`: all start from a day-old release | 5,000, small | 12, 15, 30 | **36, 31, 151** |

In `all-wake` a provider sent **464** copies of a block, against a limit of 20. In `storm-release`, one node in a hundred [catches up twice](bugs/disputes-rush-at-each-block.md), and [the rest](home-storm.md#what-stands-in-the-way-at-5000-nodes) take 25, 26 and 39 s.
By calculation, the model needs **9, 16 and 50** minutes on 32 cores for `storm-reorg`, `home-burst` and `storm-release` at full size. The targets are 5, 9 and 20. That run of `storm-reorg` took 4.5 core-hours, and 37 minutes on a busy machine.

## Last results that were not measured again

| What | Target | Last result |
|---|---|---|
| `home-wake`: a night on a good day, modelled | 1.8, 3.6, 10 | **2.8, 4.0, 11** |
| The same on wallets' traffic | 2.6, 5.4, 14.3 | **4.1, 6.1, 17.5** |
| `home-weekend`: 3,600 blocks, modelled | 7, 19, 58 | **11.7**, 18, 53 |
| `full-night`: 514 full blocks, modelled | 12, 30, 90 | **35, 34, 98** |
| [Proving 30 mean blocks](../journal/earlier-figures.md#the-quick-provers) on six cores | 30 | 15–21, and once **31** on a busy host |
| Replay, as a multiple of hashing | 1.5 | **4.2–4.4** |
| A wallet with 100,000 swaps, after a restart | 0.5 | **0.9–1.2** |
