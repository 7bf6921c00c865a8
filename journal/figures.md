# How the versions were compared

[The performance page](../docs/performance.md) gives ranges. This page has the method and the runs behind them.

## The figures of 0.7.0

There were two sittings, with one method. The performance page has [the second](#the-second-sitting).

First we compared `6f893d0a` with `a72569ad` (0.6.0) on an otherwise idle 32-core AMD EPYC virtual machine. Both were built with `cargo build --release --locked --bin kestrel`, and each was driven by its own lab.
The versions took turns, 0.6.0 first, with seeds 9701 to 9703. No run was discarded or repeated. At least 15 commits changed the product after `6f893d0a`, among them the earlier dial after a lost probe and the book's separate paths.

To fit the time, each turn played five things side by side, each in its own network namespace and pinned with `taskset`:

| Cores | From the start | From 30 s on, while its neighbour was mostly idle |
|---|---|---|
| 0 to 13 | The good day | `scenarios/mean-block.toml` |
| 14 to 27 | The mixed day | `scenarios/reorg-storm.toml` |
| 28 to 31 | `scripts/node-cost.py --nodes 40 --seed S PROGRAM`, with the newer script for both | |

```sh
kestrel lab run FILE --out out --nodes 100 --size small --proofs off --seed S
```

This is the mixed day. The good day lacks its first four steps. They are shorter forms of `day-mix` and `day-good`.

```toml
run.give_up_s = 40
world = { live_outputs = 50_000, snapshot_age_blocks = 20, offers = 300 }
fleet = [{ name = "laptops" }, { name = "napping", share = 0.4, start = { away = { blocks = 10 } } }]
step = [
  { at_s = 1, do = "stop", providers = [1, 2] },
  { at_s = 1, do = "pause", providers = [3] },
  { at_s = 1, do = "lie", providers = [4], lies = [{ slow = { delay_ms = 2000 } }] },
  { at_s = 1, do = "lie", providers = [5, 6], lies = ["omit", "wrong-ledger-hash"] },
  { at_s = 6, do = "mine", event = "first-block" },
  { at_s = 60, do = "mine", repeat = 2, every_s = 20 },
  { at_s = 105, do = "mine", repeat = 3, every_s = 30, event = "block" },
  { at_s = 100, do = "start", nodes = "napping", over_s = 70, event = "wake-10", with_purchase = "wake-10-buy" },
  { at_s = 100, do = "purchase", nodes = "laptops", count = 15, over_s = 70, event = "buy" },
  { at_s = 205, do = "reorg", depth = 6, blocks = 7, event = "reorg" },
]
[homes]
```

### Every run

All 30 runs kept every promise. In the 24 below, no balance was wrong and every wait ended. Cells are p99 in seconds, with the median in brackets. A star marks a void wait. The lab of 0.6.0 does not judge that, so its waits are not known to be valid.

| Event | 0.6.0, seed 9701 | 9702 | 9703 | 0.7.0, seed 9701 | 9702 | 9703 |
|---|---|---|---|---|---|---|
| Good: `first-block` | 1.78 (1.38) | 0.56 (0.28) | 0.84 (0.27) | 0.85 (0.30)\* | 0.67 (0.33) | 0.64 (0.35) |
| Good: `block` | 0.97 (0.33) | 0.83 (0.26) | 0.78 (0.25) | 0.67 (0.27) | 0.80 (0.27) | 0.66 (0.27) |
| Good: `reorg` | 1.56 (0.74) | 1.47 (0.77) | 1.68 (0.73) | 1.58 (0.96)\* | 1.86 (0.98)\* | 1.70 (0.91)\* |
| Good: `buy` | 3.02 (0.87) | 1.42 (0.75) | 2.37 (0.62) | 0.81 (0.25) | 0.57 (0.28) | 0.57 (0.24) |
| Good: `wake-10` | 2.45 (0.91) | 3.60 (0.94) | 2.78 (0.86) | 3.00 (0.84) | 2.65 (0.86) | 2.84 (0.90) |
| On fibre | 0.68 | 0.62 | 0.63 | 0.76 | 0.60 | 0.63 |
| On cable | 1.53 | 1.51 | 1.61 | 1.52 | 1.40 | 1.65 |
| On DSL | 1.64 | 1.47 | 1.30 | 1.69 | 1.81 | 1.42 |
| On mobile | 2.45 | 3.60 | 2.78 | 3.00 | 2.65 | 2.84 |
| Good: `wake-10-buy` | 4.60 (1.61) | 4.80 (1.49) | 5.29 (1.38) | 3.29 (0.97) | 2.87 (1.00) | 3.12 (1.01) |
| Mixed: `first-block` | 36.23 (35.84) | 38.23 (37.89) | 38.59 (38.14) | 4.14 (2.21)\* | 3.30 (2.13)\* | 3.39 (2.13)\* |
| Its tokens alone | 3.72 | 2.18 | 2.29 | 2.22\* | 2.53\* | 2.39\* |
| Mixed: `block` | 2.29 (2.13) | 2.27 (2.11) | 2.24 (2.11) | 2.22 (1.57) | 2.26 (1.51) | 2.27 (1.58) |
| Mixed: `reorg` | 2.54 (2.29) | 2.52 (2.42) | 2.43 (2.30) | 2.42 (2.30)\* | 2.32 (2.19)\* | 2.39 (2.26)\* |
| Mixed: `buy` | 4.64 (4.61) | 5.54 (4.54) | 5.12 (2.29) | 0.86 (0.48) | 0.79 (0.48) | 0.79 (0.45) |
| Mixed: `wake-10` | 4.93 (2.66) | 5.44 (2.66) | 4.63 (2.64) | 10.06 (2.16) | 3.69 (2.16) | 3.51 (2.16) |
| On fibre | 2.69 | 3.47 | 2.43 | 2.29 | 3.27 | 2.13 |
| On cable | 3.12 | 3.48 | 4.63 | 10.06 | 3.43 | 3.02 |
| On DSL | 3.42 | 3.79 | 3.13 | 2.81 | 3.69 | 3.07 |
| On mobile | 4.93 | 5.44 | 4.30 | 2.67 | 2.77 | 3.51 |
| Mixed: `wake-10-buy` | 8.09 (6.85) | 8.02 (6.82) | 7.88 (6.50) | 10.36 (2.30) | 3.24 (2.30) | 3.38 (2.30) |
| `mean-block` | 0.51 (0.29) | 0.45 (0.30) | 0.43 (0.28) | 0.46 (0.27) | 0.40 (0.28) | 0.43 (0.27) |
| `reorg-storm` | 1.16 (0.86) | 1.08 (0.83) | 1.09 (0.93) | 1.11 (0.94)\* | 1.25 (0.98)\* | 1.18 (1.01) |

The costs are means over 36 nodes, and over the four late ones for a start. Blocks are net of the idle rate.

| One node | 0.6.0, seed 9701 | 9702 | 9703 | 0.7.0, seed 9701 | 9702 | 9703 |
|---|---|---|---|---|---|---|
| CPU ms: an idle minute | 32.8 | 25.7 | 25.1 | 25.3 | 25.3 | 21.9 |
| A mean block | 17.7 | 16.6 | 17.6 | 17.2 | 17.6 | 17.9 |
| A full block | 52.6 | 54.9 | 54.9 | 54.9 | 59.5 | 57.5 |
| A reorganisation | 64.3 | 61.4 | 59.1 | 64.1 | 67.5 | 63.2 |
| A start | 361.0 | 328.7 | 302.0 | 296.6 | 293.2 | 297.5 |
| Wake-ups in an idle minute | 262 | 261 | 262 | 214 | 209 | 207 |
| Packets received in an idle minute | 123 | 124 | 118 | 83 | 82 | 78 |
| Packets received for a mean block | 189 | 185 | 191 | 147 | 152 | 151 |
| KB received for a mean block | 122 | 123 | 123 | 124 | 124 | 125 |
| KB sent for a mean block | 21 | 32 | 31 | 58 | 66 | 62 |
| KB received at a start | 3,355 | 3,351 | 3,395 | 3,806 | 3,796 | 3,650 |
| Private memory, KiB | 7,878 | 7,860 | 7,878 | 8,297 | 8,309 | 8,299 |

### What these runs showed

- **A reorganisation is slower on a good day.** Its median rose by about a quarter in all three pairs, and by 9 to 18% in `reorg-storm`. Threads queued for a core for 0.6 to 0.9 s in the good day's, so the cause may be more work on crowded cores. It was not traced.
- **One nap on the mixed day took 10.06 s,** on cable, and its tokens took as long. The lab called that event valid. The logs were not kept, so the cause is unknown.
- A node sends two to three times as much for a mean block, and receives the same. We did not trace that either. In so small a fleet it may only mean that relays send what providers did.
- The purchases are not timed quite alike. The newer lab's buyer tries a preview as soon as it wakes, as the command does, and that [gives it a head start](order-cost.md).
- The first turn of 0.6.0 was disturbed: the virtual machine's cores waited for their host for 378 s in all, against 16 to 62 s in the other turns. That probably flatters 0.7.0's first ratios of CPU time, which are its best.

### The second sitting

This compared `79d5b9c8` with `a72569ad` in the same way, on the same kind of machine. All 30 runs kept every promise. In the 24 below no balance was wrong and every wait ended. No run was discarded or repeated.
**Both turns of seed 9702 were disturbed** by the machine's host, 0.7.0's most, and every wait of that one is void. The third turn of 0.6.0 was disturbed too.

| Event | 0.6.0, seed 9701 | 9702 | 9703 | 0.7.0, seed 9701 | 9702 | 9703 |
|---|---|---|---|---|---|---|
| Good: `first-block` | 0.81 (0.27) | 0.90 (0.28) | 1.25 (0.78) | 0.70 (0.30) | 1.21 (0.74)\* | 0.69 (0.31) |
| Good: `block` | 0.74 (0.28) | 1.53 (0.93) | 0.72 (0.28) | 0.76 (0.28) | 1.08 (0.37)\* | 0.68 (0.28) |
| Good: `reorg` | 1.54 (0.85) | 3.23 (2.58) | 1.49 (0.92) | 1.79 (0.91)\* | 2.61 (1.75)\* | 2.04 (1.17)\* |
| Good: `buy` | 3.05 (0.82) | 1.64 (0.74) | 2.05 (0.62) | 0.82 (0.28)\* | 0.55 (0.24)\* | 0.57 (0.24) |
| Good: `wake-10` | 2.58 (0.91) | 3.74 (0.90) | 2.80 (0.84) | 2.72 (0.83) | 2.66 (0.84)\* | 2.60 (0.80) |
| On fibre | 1.10 (0.64) | 0.64 (0.54) | 0.68 (0.64) | 0.63 (0.53) | 0.59 (0.52) | 0.59 (0.49) |
| On cable | 1.61 (0.85) | 2.03 (0.88) | 1.39 (0.81) | 1.53 (0.80) | 1.26 (0.80) | 1.31 (0.79) |
| On DSL | 1.74 (1.00) | 1.89 (1.02) | 1.44 (0.97) | 1.80 (0.94) | 1.82 (0.95) | 1.46 (0.94) |
| On mobile | 2.58 (2.40) | 3.74 (2.56) | 2.80 (2.40) | 2.72 (2.38) | 2.66 (2.45) | 2.60 (2.37) |
| Good: `wake-10-buy` | 4.21 (1.65) | 4.98 (1.58) | 4.42 (1.42) | 2.81 (0.96) | 2.87 (0.99)\* | 2.71 (0.94) |
| Mixed: `first-block` | 38.8 (38.7) | 38.2 (37.9) | 37.9 (37.9) | 3.30 (1.90)\* | 4.66 (2.78)\* | 3.25 (1.99)\* |
| Its tokens alone | 2.13 | 2.33 | 2.59 | 2.22\* | 3.26\* | 2.28\* |
| Mixed: `block` | 2.29 (2.11) | 3.22 (2.37) | 2.24 (2.11) | 2.26 (1.54) | 2.27 (1.74)\* | 2.27 (1.52) |
| Mixed: `reorg` | 2.46 (2.38) | 3.76 (2.91) | 2.37 (2.26) | 2.35 (2.19)\* | 2.43 (2.29)\* | 2.38 (2.22)\* |
| Mixed: `buy` | 4.86 (4.58) | 6.57 (4.80) | 5.12 (4.35) | 0.56 (0.48) | 0.78 (0.48)\* | 0.79 (0.45) |
| Mixed: `wake-10` | 4.68 (2.61) | 6.48 (2.74) | 4.54 (2.61) | 2.82 (2.16) | 3.82 (2.16)\* | 3.07 (2.16) |
| On fibre | 2.46 | 3.51 | 2.44 | 2.13 | 3.11 | 2.13 |
| On cable | 4.67 | 6.48 | 3.24 | 2.80 | 3.82 | 3.01 |
| On DSL | 4.68 | 4.00 | 3.13 | 2.82 | 3.73 | 3.05 |
| On mobile | 3.93 | 5.59 | 4.54 | 2.46 | 2.84 | 3.07 |
| Mixed: `wake-10-buy` | 8.11 (6.85) | 8.48 (6.88) | 8.10 (4.83) | 2.96 (2.30) | 3.97 (2.30)\* | 3.05 (2.30) |
| `mean-block` | 0.44 (0.30) | 0.43 (0.26) | 0.44 (0.28) | 0.46 (0.27) | 0.61 (0.31)\* | 0.41 (0.28) |
| `reorg-storm` | 1.21 (0.94) | 1.04 (0.85) | 1.45 (1.14) | 1.11 (0.88) | 0.93 (0.64)\* | 1.14 (0.88) |
| Seconds that the cores waited for their host | 3 | 305 | 165 | 4 | 762 | 54 |

| One node | 0.6.0, seed 9701 | 9702 | 9703 | 0.7.0, seed 9701 | 9702 | 9703 |
|---|---|---|---|---|---|---|
| CPU ms: an idle minute | 28.9 | 30.3 | 29.3 | 28.8 | 40.6 | 24.9 |
| A mean block | 19.0 | 17.8 | 19.1 | 17.4 | 15.6 | 18.4 |
| A full block | 65.5 | 52.1 | 54.8 | 69.0 | 53.6 | 65.9 |
| A reorganisation | 85.3 | 58.7 | 63.6 | 73.7 | 66.4 | 69.5 |
| A start | 363.1 | 413.1 | 330.4 | 336.7 | 316.5 | 317.4 |
| Wake-ups in an idle minute | 261 | 260 | 261 | 216 | 292 | 212 |
| Packets received in an idle minute | 113 | 115 | 122 | 84 | 124 | 86 |
| Packets received for a mean block | 192 | 190 | 189 | 147 | 141 | 148 |
| KB received for a mean block | 123 | 123 | 122 | 123 | 122 | 123 |
| KB sent for a mean block | 28 | 32 | 35 | 61 | 26 | 71 |
| KB sent for a reorganisation | 339 | 315 | 358 | 588 | 376 | 580 |
| KB received at a start | 3,363 | 3,383 | 3,381 | 3,707 | 3,663 | 3,788 |
| Private memory, KiB | 7,849 | 7,849 | 7,863 | 8,349 | 8,377 | 8,325 |

- **A good day's nap gained little:** 0.03 to 0.08 s at the median beside 0.6.0, and nothing clear on mobile lines. No bad day had a nap of 10 s, though 120 naps are too few to show that [its cure](bugs/reset-visit-waits-for-last-call.md) works.
- **The good day's reorganisation is still slower** in the two quieter pairs: by 16 and 37% at p99, and by 7 and 27% at the median. All three of 0.7.0's waits are void. `reorg-storm` was quicker in all three pairs, so the first sitting's 16% was not repeated.
- `mean-block` was 42% slower in the disturbed pair, and within 7% in the others.
- A node sent twice as much for a mean block in two runs, and less than in 0.6.0 in the third. So that may depend on who becomes a provider's member. It was not traced.

### A provider's answers

`kestrel lab bench questions` ran once more, on a release build of `7d312f27`, with six cores, loopback and no referrals. The provider answered 28,782 of 243,763 questions a second, and 24,990 of 24,991. [Earlier runs](datagrams.md#the-responder) agree.

## The figures of 0.5.0

[The performance page](../docs/performance.md) had come to mix [twenty builds](earlier-figures.md#on-the-way-to-050). [Its figures for 0.5.0](earlier-figures.md#release-050) were those of `ecc1c0b5`, beside `a42652a4` (0.4.0), with seeds 9401 to 9403.
Both were built with `cargo build --release --locked`, and ran on otherwise idle 32-core AMD EPYC virtual machines. Every promise held in every run that finished. Small fixes to the wallet followed that commit.

| Runs | How | The host's CPU |
|---|---|---|
| Four providers down, and the six scenarios of 100 nodes | Up to five at once. The versions took turns | A median of 9 to 16%, and peaks of up to 97% |
| Bad days with 50 real nodes | The timelines of `day-*.toml`, with no overnight group, 40% napping, 300 offers, 15 awake buyers, a release 20 blocks old, `give_up_s = 40` and no proofs. All days and seeds ran at once, 1.4 s apart. 0.4.0 ran earlier, on another machine | At most 75% in the timed part |
| A node's costs | 40 nodes for five minutes, by each process's CPU clock. Blocks are net of the idle rate. Both versions ran beside 0.5.0's bad days | The same |
| The model | Its time is simulated, so the versions did not take turns | |
| Against the baseline, `481b82b` | `72659b27`, with seeds 9311 to 9313, in turns | Up to 99% |
| `home-wake` with real proofs | `2fdd2b17`, with seed 9320, `--size full` and arrivals over one minute. Cable took 3.25, 5.55 and 3.27 s | The first run was beside provers, and in the second the virtual machine waited for its host |
| Proving | `2fdd2b17`, with `vpclmul`, beside other provers. It took 30.8 s just after that second run, and 15.7 s after the third | |

This is the day with four providers down. It ran with `--nodes 75 --size small --proofs off`.

```toml
run.give_up_s = 60
world = { live_outputs = 50_000, snapshot_age_blocks = 20, offers = 300 }
fleet = [{ name = "laptops" }, { name = "napping", share = 0.4, start = { away = { blocks = 10 } } }]
step = [
  { at_s = 1, do = "stop", providers = [3, 6] },
  { at_s = 1, do = "pause", providers = [9, 12] },
  { at_s = 6, do = "mine" },
  { at_s = 62, do = "start", nodes = "napping", over_s = 5, event = "wake-10", with_purchase = "wake-10-buy" },
  { at_s = 73, do = "mine", repeat = 2, every_s = 3, event = "block" },
  { at_s = 80, do = "reorg", depth = 2, blocks = 3, event = "reorg" },
]
[homes]
```

### What the runs showed

- A rehearsal on `3896c661` had real buyers wait 5.58 s in `slow6`, `flap` and `ignoring`, and 2.2 s on a good day. They used bare keys. The lab now previews and orders with that key, so **the fall to about 1 s is a change of method**, and so is part of the gain over 0.4.0.
- `trading-hour`'s block took 0.80 to 0.82 s, against 0.64 to 0.68. All 1,425 orders buy, where 1,056 to 1,096 did. With `share = 0.43`, which makes 1,075 orders, it took 0.70 s.
- The modelled reorganisation of `day-flap` took 24.3, 20.4 and 24.4 s, against 16.6 to 16.8. Real nodes took 16.2 to 16.7 s. The cause is unknown.

### What did not finish

The weekend's 120 real proofs took longer than the time allowed, so neither `home-weekend` on real nodes nor `scripts/catch-up-cpu.py` gave a figure.
The modelled `home-weeks-away` was cut off after 330 s with 500 nodes, and `home-burst` with seed 9401 after 220 s. The return of a laptop's line was not timed again.
