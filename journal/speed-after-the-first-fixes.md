# A nap until bought: 06311eab beside the release, 73fd7b9c

Old is 73fd7b9c. New is 06311eab, which has the final height, the last sure block, the checks of tokens and the bounds on liars. The later fixes were not timed.
Hardware: one virtual machine with 32 cores of an AMD EPYC and 128 GiB, on a host with other tenants. Three runs of each, in turns, old first, no warm-up, 219 s each.

## Waits

p50 / p99 in seconds. Each cell has 60 waits, so its p99 is the slowest one. A star means that the lab called the event void.

| Event | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `main`: a nap until bought, good day | 0.844 / 2.32 | 0.884 / 2.46* | 0.884 / 2.51 | 0.844 / 2.84 | 0.884 / 2.28 | 0.856 / 2.31 |
| `ready`: the same until ready | 0.680 / 1.96 | 0.700 / 1.81* | 0.728 / 2.20 | 0.688 / 1.81 | 0.700 / 1.97 | 0.680 / 1.88 |
| `bad-day`: a nap until bought | 0.848 / 2.44 | 0.828 / 2.08 | 0.852 / 2.20 | 0.836 / 2.15 | 0.836 / 2.16 | 0.848 / 2.23 |
| `bad-day-ready` | 0.696 / 2.15 | 0.680 / 4.28 | 0.704 / 1.90 | 0.680 / 1.85 | 0.668 / 1.86 | 0.692 / 1.93 |
| `start`: a start until bought | 0.988 / 2.34 | 1.09 / 2.40* | 0.956 / 2.30 | 0.980 / 2.60 | 1.04 / 2.60* | 0.980 / 2.78 |
| `start-ready` | 0.804 / 1.95 | 0.860 / 1.93* | 0.792 / 1.92 | 0.816 / 1.99 | 0.840 / 2.16* | 0.804 / 2.48 |
| `main`, cable | 0.832 / 1.41 | 0.880 / 1.50* | 0.840 / 1.42 | 0.844 / 1.08 | 0.856 / 1.42 | 0.832 / 1.16 |
| `main`, DSL | 0.920 / 1.26 | 0.916 / 1.17* | 0.920 / 1.36 | 0.860 / 1.03 | 0.892 / 1.24 | 0.896 / 1.29 |
| `main`, fibre | 0.516 / 0.656 | 0.572 / 0.664* | 0.552 / 0.836 | 0.560 / 0.615 | 0.540 / 0.700 | 0.512 / 0.804 |
| `main`, mobile | 2.26 / 2.32 | 2.11 / 2.46* | 2.10 / 2.51 | 2.00 / 2.84 | 1.98 / 2.28 | 2.06 / 2.31 |
| `bad-day`, cable | 0.808 / 1.04 | 0.820 / 0.931 | 0.816 / 1.03 | 0.820 / 1.40 | 0.812 / 1.09 | 0.816 / 1.48 |
| `bad-day`, DSL | 0.888 / 1.18 | 0.884 / 1.04 | 0.940 / 1.15 | 0.892 / 1.52 | 0.876 / 1.04 | 0.896 / 1.64 |
| `bad-day`, fibre | 0.568 / 0.754 | 0.580 / 0.691 | 0.572 / 0.760 | 0.576 / 0.683 | 0.572 / 0.682 | 0.572 / 0.705 |
| `bad-day`, mobile | 1.98 / 2.44 | 1.99 / 2.08 | 2.02 / 2.20 | 1.98 / 2.15 | 2.02 / 2.16 | 2.08 / 2.23 |
| Every promise held | yes | yes | yes | yes | yes | yes |
| The host's CPU seconds | 365 | 475 | 404 | 387 | 416 | 394 |
| Seconds that the machine waited for the host's CPUs | 2.7 | 154 | 5.4 | 5.1 | 32 | 3.3 |

The rows for one line split those 60 waits.

- **Promises:** every run exited 0 and tested five promises, with no violation, no wrong balance in 1,894 to 1,899 replies, no failed purchase, and no wait unended or interrupted.
- **Void:** threads queued for a core for up to 0.64 s in Old 2, and 0.28 s in New 2.
- **Missed:** the scenario's `main.p99_s = 2.4`, in Old 2 (void), Old 3 and New 1.
- **Not slower:** for the four events of a nap, the median of the new runs' p50s, and of their p99s, is inside or below the release's range. One run is above it: `main`'s p99 of 2.84 in New 1, on a mobile line.
- **Above the release's range in all three runs:** the p99 of `start` (2.60 to 2.78, against 2.30 to 2.40), of `start-ready` (1.99 to 2.48, against 1.92 to 1.95), and of `bad-day` on cable (1.09 to 1.48, against 0.93 to 1.04). `bad-day`'s p99 on DSL is above it in two (1.52 and 1.64, against 1.04 to 1.18). Each is one node's wait in a run, with one seed. No cause was looked for.
- **Limits of this test:** the bad day has four faulty providers of 14, not the six of `real-mix`. Proofs are off and the scenario is shorter, with arrivals closer together. Each commit ran its own lab.

## Command

Once in each checkout (the lab needed no further packages):

```sh
cargo build --release --locked --target-dir target
target/release/kestrel lab run nap-short.toml --nodes 100 --seed 77301 --proofs off --out prep --prepare-only
```

Each run, followed by a Python script that printed the fields of `bench-out/report.json`:

```sh
ulimit -n $(ulimit -Hn); rm -rf bench-out
target/release/kestrel lab run nap-short.toml --nodes 100 --seed 77301 --proofs off --out bench-out >run.log 2>&1
```

`nap-short.toml`, the same for both, is `scenarios/nap-and-buy.toml` with one good nap in place of two, and shorter spreads:

```toml
run = { nodes = 2_000, real_nodes = 100, give_up_s = 30 }
homes = {}
fleet = [{ name = "laptops" }, { name = "napping", share = 0.6, start = { away = { blocks = 10 } } }]
step = [
{ at_s = 1, do = "start", nodes = "napping", over_s = 15, event = "start-ready", with_purchase = "start" },
{ at_s = 22, do = "sleep", nodes = "napping", repeat = 2, every_s = 73 },
{ at_s = 24, do = "mine", repeat = 10, every_s = 3 },
{ at_s = 62, do = "wake", nodes = "napping", over_s = 25, event = "ready", with_purchase = "main" },
{ at_s = 96, do = "stop", providers = [3] },
{ at_s = 96, do = "pause", providers = [6] },
{ at_s = 96, do = "lie", providers = [9], lies = ["omit", "wrong-ledger-hash"] },
{ at_s = 96, do = "lie", providers = [12], lies = ["ignore-wallets"] },
{ at_s = 97, do = "mine", repeat = 10, every_s = 6 },
{ at_s = 165, do = "wake", nodes = "napping", over_s = 25, event = "bad-day-ready", with_purchase = "bad-day" },
]
[world]
live_outputs = { full = 2_000_000, small = 50_000 }
snapshot_age_blocks = 20
offers = { full = 6_000, small = 3_000 }
[events]
main.p99_s = 2.4
bad-day.p99_s = 3.6
```
