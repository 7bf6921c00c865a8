# The figures of 0.5.0

[The performance page](../docs/performance.md) had come to mix [twenty builds](earlier-figures.md#on-the-way-to-050). Its figures are now those of `ecc1c0b5`, beside `a42652a4` (0.4.0), with seeds 9401 to 9403.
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

## What the runs showed

- A rehearsal on `3896c661` had real buyers wait 5.58 s in `slow6`, `flap` and `ignoring`, and 2.2 s on a good day. They used bare keys. The lab now previews and orders with that key, so **the fall to about 1 s is a change of method**, and so is part of the gain over 0.4.0.
- `trading-hour`'s block took 0.80 to 0.82 s, against 0.64 to 0.68. All 1,425 orders buy, where 1,056 to 1,096 did. With `share = 0.43`, which makes 1,075 orders, it took 0.70 s.
- The modelled reorganisation of `day-flap` took 24.3, 20.4 and 24.4 s, against 16.6 to 16.8. Real nodes took 16.2 to 16.7 s. The cause is unknown.

## What did not finish

The weekend's 120 real proofs took longer than the time allowed, so neither `home-weekend` on real nodes nor `scripts/catch-up-cpu.py` gave a figure.
The modelled `home-weeks-away` was cut off after 330 s with 500 nodes, and `home-burst` with seed 9401 after 220 s. The return of a laptop's line was not timed again.
