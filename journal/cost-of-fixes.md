# What the bug round's fixes cost

We compared release 0.5.0 (9d3468a4) with 7f084728 in the model, at 200 nodes. Every promise held in all 24 runs.
Two waits grew clearly at p99, on all three seeds. Both are still within their limits.

- **Waking after 10 blocks, with six bad providers** (day-mix): the median rose from 3.22 s to 4.11 s, or 28%.
  The worst run, seed 3, went from 2.83 s to 4.30 s. The limit is 4.5 s.
- **A reorganisation, with one dissenting provider** (day-dissent): from 1.38 s to 1.55 s, or 12%.
  The worst run, seed 3, went from 1.38 s to 1.61 s. The limit is 2 s.

A purchase in day-dissent was also slower on every seed, by 0.02 to 0.03 s. For every other figure the ranges overlap.
Availability was 99.531% to 99.598% before, and 99.537% to 99.607% after.

Other runs that were notably worse:

- day-mix, seed 3: waking after 10 blocks and buying, from 2.87 s to 3.35 s.
- day-good, seed 1: waking after 10 blocks, from 1.93 s to 2.19 s. The limit is 2.2 s.
- day-dissent, seed 3: a block, from 0.67 s to 0.80 s, and copies, from 12.76 to 14.48.
- day-stopped, seed 3: copies, from 13.70 to 15.68. The limit is 20.

Only day-good missed speed limits, and it did so on both commits: a purchase on all three seeds, a block on seed 2,
and a reorganisation on three seeds before and two after.

## Method

Each commit was built with `cargo build --release --locked --bin kestrel`. The commits took turns on an otherwise idle
32-core machine, with seeds 1, 2 and 3 and no warm-up. The four scenarios, whose files are the same in both commits,
ran side by side:

    target/release/kestrel lab model scenarios/NAME.toml --out DIR --nodes 200 --seed S --threads 8

Playing a set of four took 52.2 s before (50.3 to 52.4) and 50.7 s after (49.7 to 53.4).

## What this does not show

The model itself changed between the commits: since a4978594 a provider's full downlink drops packets, and each dial
repeats its own. This comparison cannot tell that change from the fixes, and we traced no difference to a commit.
The waits are simulated, and three seeds are few. We did not measure real processes or a fleet of full size.

## Figures

Each is the median of the three seeds, with the range. Waits are p99, in seconds.

| Scenario | Figure | 9d3468a4 | 7f084728 | Seeds that got worse |
| --- | --- | --- | --- | --- |
| day-good | block | 0.68 (0.64 to 0.86) | 0.70 (0.64 to 0.83) | 1 |
| day-good | buy | 0.65 (0.62 to 1.22) | 0.63 (0.62 to 1.20) | none |
| day-good | first-block | 0.78 (0.72 to 0.88) | 0.79 (0.78 to 0.81) | 3 |
| day-good | reorg | 1.36 (1.31 to 1.40) | 1.33 (1.30 to 1.38) | 3 |
| day-good | wake-10 | 1.94 (1.93 to 2.10) | 2.03 (1.82 to 2.19) | 1, 2 |
| day-good | wake-10-buy | 2.42 (2.37 to 2.92) | 2.54 (2.12 to 2.69) | 1 |
| day-good | wake-514 | 11.48 (11.43 to 11.53) | 11.49 (11.47 to 11.58) | 1, 2 |
| day-good | wake-514-buy | 11.99 (11.90 to 12.01) | 11.95 (11.93 to 12.04) | 1, 2 |
| day-good | availability, % | 99.585 (99.578 to 99.587) | 99.581 (99.580 to 99.597) | 3 |
| day-good | copies | 12.81 (12.50 to 14.55) | 13.42 (12.72 to 13.94) | 3 |
| day-good | bytes ratio | 1.45 (1.43 to 1.47) | 1.45 (1.42 to 1.47) | none |
| day-mix | block | 2.26 (2.26 to 2.29) | 2.29 (2.26 to 2.29) | 2 |
| day-mix | buy | 0.65 (0.60 to 0.82) | 0.65 (0.61 to 0.72) | 3 |
| day-mix | first-block | 36.98 (36.98 to 36.98) | 36.98 (36.98 to 36.98) | none |
| day-mix | reorg | 2.26 (2.26 to 2.27) | 2.25 (2.25 to 2.26) | none |
| day-mix | wake-10 | 3.22 (2.83 to 3.32) | 4.11 (4.11 to 4.30) | 1, 2, 3 |
| day-mix | wake-10-buy | 2.87 (2.73 to 3.30) | 2.75 (2.69 to 3.35) | 3 |
| day-mix | wake-514 | 12.54 (12.18 to 12.61) | 12.21 (12.01 to 12.44) | 3 |
| day-mix | wake-514-buy | 12.99 (12.75 to 13.08) | 12.67 (12.46 to 13.04) | 3 |
| day-mix | availability, % | 99.540 (99.531 to 99.541) | 99.545 (99.537 to 99.552) | 1 |
| day-mix | copies | 13.97 (13.09 to 14.88) | 13.83 (13.77 to 14.38) | 3 |
| day-mix | bytes ratio | 1.47 (1.44 to 1.47) | 1.46 (1.43 to 1.48) | 1 |
| day-stopped | block | 0.73 (0.72 to 0.86) | 0.72 (0.72 to 0.79) | none |
| day-stopped | buy | 0.60 (0.60 to 0.68) | 0.62 (0.58 to 0.63) | 1 |
| day-stopped | first-block | 36.98 (36.98 to 36.98) | 36.98 (36.98 to 36.98) | none |
| day-stopped | reorg | 1.33 (1.30 to 1.46) | 1.42 (1.38 to 1.43) | 2, 3 |
| day-stopped | wake-10 | 1.93 (1.90 to 2.34) | 1.90 (1.86 to 1.97) | none |
| day-stopped | wake-10-buy | 2.39 (2.34 to 2.81) | 2.40 (2.28 to 2.41) | 1 |
| day-stopped | wake-514 | 11.63 (11.35 to 11.65) | 11.43 (11.32 to 11.56) | 1 |
| day-stopped | wake-514-buy | 12.06 (11.82 to 12.12) | 11.89 (11.78 to 12.01) | 1 |
| day-stopped | availability, % | 99.571 (99.565 to 99.578) | 99.587 (99.563 to 99.589) | 3 |
| day-stopped | copies | 13.39 (11.81 to 13.70) | 12.65 (12.06 to 15.68) | 1, 3 |
| day-stopped | bytes ratio | 1.46 (1.45 to 1.46) | 1.46 (1.44 to 1.47) | 3 |
| day-dissent | block | 0.80 (0.67 to 0.84) | 0.80 (0.65 to 0.83) | 3 |
| day-dissent | buy | 0.62 (0.60 to 0.62) | 0.64 (0.63 to 0.65) | 1, 2, 3 |
| day-dissent | first-block | 55.30 (55.29 to 55.48) | 55.47 (55.42 to 55.50) | 1, 2, 3 |
| day-dissent | reorg | 1.38 (1.29 to 1.42) | 1.55 (1.51 to 1.61) | 1, 2, 3 |
| day-dissent | wake-10 | 2.01 (1.88 to 2.33) | 1.98 (1.87 to 2.42) | 3 |
| day-dissent | wake-10-buy | 2.35 (2.33 to 2.80) | 2.52 (2.27 to 2.85) | 2, 3 |
| day-dissent | wake-514 | 11.48 (11.37 to 11.69) | 11.49 (11.34 to 11.51) | 1 |
| day-dissent | wake-514-buy | 11.94 (11.86 to 12.15) | 11.98 (11.80 to 11.99) | 1 |
| day-dissent | availability, % | 99.591 (99.577 to 99.598) | 99.594 (99.573 to 99.607) | 2, 3 |
| day-dissent | copies | 13.07 (12.76 to 14.00) | 13.65 (12.97 to 14.48) | 1, 3 |
| day-dissent | bytes ratio | 1.49 (1.48 to 1.49) | 1.51 (1.48 to 1.52) | 1, 3 |

## A later comparison

We repeated the same method with 8d6cad1c. Every promise held in all 24 runs, and availability was 99.536% to 99.605%. These medians rose by over 5%:

| Scenario | Figure | 9d3468a4 | 8d6cad1c |
| --- | --- | --- | --- |
| day-mix | wake-10 | 3.22 (2.83 to 3.32) | 4.11 (2.74 to 4.60) |
| day-mix | buy | 0.65 (0.60 to 0.82) | 0.69 (0.62 to 0.71) |
| day-stopped | block | 0.73 (0.72 to 0.86) | 0.81 (0.71 to 0.82) |
| day-stopped | wake-10 | 1.93 (1.90 to 2.34) | 2.47 (1.92 to 2.53) |
| day-stopped | wake-10-buy | 2.39 (2.34 to 2.81) | 2.75 (2.39 to 2.99) |
| day-dissent | reorg | 1.38 (1.29 to 1.42) | 1.70 (1.66 to 1.81) |
| day-dissent | wake-10 | 2.01 (1.88 to 2.33) | 2.38 (1.98 to 2.83) |
| day-dissent | wake-10-buy | 2.35 (2.33 to 2.80) | 2.70 (2.30 to 3.32) |

The 4.60 s of day-mix, with seed 1, misses its limit of 4.5 s. Only the reorganisation's ranges do not overlap.

## The last comparison

With 7c2424e9, by the same method, every promise held in all 24 runs. The eight medians of that table and their ranges were the same to the hundredth of a second. No other median rose by over 5%.
The worst further run was a wake and a purchase in day-good, with seed 2: 3.28 s against 2.92 s. Playing a set took 55.5 s before (49.4 to 62.8) and 56.9 s after (50.9 to 62.4).
