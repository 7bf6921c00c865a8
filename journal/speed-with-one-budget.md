# A nap until bought: 7271f163 beside the release, 73fd7b9c

Old is 73fd7b9c. New is 7271f163. A nap until bought typically takes 0.68 to 0.69 s, against 0.83 to 0.86 s. With six faulty providers it has not moved, at 2.24 to 2.26 s.

Hardware: one virtual machine with 32 cores of an AMD EPYC and 128 GiB, on a host with other tenants. Three runs of each, in turns, old first, no warm-up, about 220 s each. Each run played two scenarios at once, with real processes:

- **A,** 100 nodes on 18 cores, is the scenario of [the last comparison](speed-after-the-first-fixes.md). Its bad day has four faulty providers of 14.
- **B,** 80 nodes on the other 14 cores, has purchases, blocks and a reorganisation among awake nodes. Then two providers stop, one hangs, one is 2 s slow and two lie.

## Waits

p50 / p99 in seconds. The number of waits is in brackets. Below 100, the p99 is the slowest one. A star means that the lab called the event void.

| A | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `main`: a nap until bought, good day (60) | 0.848 / 2.34 | 0.856 / 2.31 | 0.832 / 2.26 | 0.692 / 2.66 | 0.680 / 2.02 | 0.680 / 2.02 |
| `ready`: the same until ready | 0.704 / 1.92 | 0.700 / 2.02 | 0.672 / 1.76 | 0.608 / 1.84 | 0.612 / 1.87 | 0.600 / 1.85 |
| `bad-day`: a nap until bought (60) | 0.852 / 2.37 | 0.848 / 2.17 | 0.820 / 2.35 | 0.688 / 1.92 | 0.692 / 2.44 | 0.696 / 2.40 |
| `bad-day-ready` | 0.696 / 2.07 | 0.696 / 1.88 | 0.672 / 1.88 | 0.620 / 2.65 | 0.616 / 2.45 | 0.620 / 1.94 |
| `start`: a start until bought (60) | 0.968 / 2.35 | 0.988 / 2.43 | 0.972 / 2.30 | 1.00 / 2.34 | 0.968 / 2.44 | 0.988 / 2.50 |
| `start-ready` | 0.788 / 2.60 | 0.808 / 2.00 | 0.808 / 1.91 | 0.836 / 2.57 | 0.812 / 2.36 | 0.808 / 2.13 |
| `main`, cable (30) | 0.840 / 1.38 | 0.832 / 1.28 | 0.824 / 1.47 | 0.656 / 1.13 | 0.652 / 0.908 | 0.660 / 0.998 |
| `main`, DSL (15) | 0.868 / 1.16 | 0.896 / 1.25 | 0.860 / 1.22 | 0.732 / 0.916 | 0.756 / 0.894 | 0.708 / 0.915 |
| `main`, fibre (9) | 0.524 / 0.830 | 0.508 / 0.829 | 0.532 / 0.635 | 0.388 / 0.643 | 0.398 / 0.534 | 0.418 / 0.723 |
| `main`, mobile (6) | 2.16 / 2.34 | 2.14 / 2.31 | 2.04 / 2.26 | 1.98 / 2.66 | 1.72 / 2.02 | 1.81 / 2.02 |
| `main`, without UDP (4) | 0.988 / 1.38 | 0.988 / 1.28 | 1.22 / 1.47 | 0.764 / 1.13 | 0.768 / 0.908 | 0.848 / 0.923 |
| `bad-day`, cable | 0.828 / 1.42 | 0.828 / 1.07 | 0.800 / 1.05 | 0.672 / 0.891 | 0.668 / 1.08 | 0.672 / 0.849 |
| `bad-day`, DSL | 0.956 / 1.04 | 0.884 / 1.09 | 0.900 / 1.30 | 0.712 / 1.03 | 0.744 / 0.874 | 0.732 / 0.935 |
| `bad-day`, fibre | 0.572 / 0.732 | 0.568 / 0.864 | 0.576 / 0.810 | 0.520 / 0.632 | 0.520 / 0.647 | 0.520 / 0.623 |
| `bad-day`, mobile | 2.13 / 2.37 | 1.99 / 2.17 | 2.02 / 2.35 | 1.90 / 1.92 | 1.80 / 2.44 | 1.96 / 2.40 |
| `bad-day`, without UDP | 0.936 / 1.42 | 0.864 / 1.09 | 0.928 / 1.06 | 0.840 / 0.960 | 0.860 / 1.08 | 0.728 / 0.846 |

| B | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `buy`: an awake node's purchase (30) | 0.280 / 0.821 | 0.278 / 1.20 | 0.266 / 0.734 | 0.236 / 0.808 | 0.268 / 1.30 | 0.278 / 0.816 |
| `block`: a mean block (240) | 0.268 / 0.756 | 0.264 / 0.768 | 0.268 / 0.688 | 0.254 / 0.564 | 0.258 / 0.576 | 0.266 / 0.600 |
| `reorg`: six blocks deep (80) | 0.736 / 1.28* | 0.784 / 2.18* | 0.796 / 1.54* | 0.636 / 1.63* | 0.704 / 2.39* | 0.804 / 1.65* |
| `first`: the first block after six providers fail (40) | 1.55 / 3.09 | 1.79 / 4.46 | 1.62 / 3.06 | 1.53 / 4.41 | 1.63 / 4.12 | 1.72 / 3.15 |
| `nap`: until bought, on that day (40) | 2.24 / 3.03 | 2.26 / 2.59 | 2.26 / 2.68 | 2.24 / 2.59 | 2.24 / 2.60 | 2.26 / 2.67 |
| `ready`: the same until ready | 2.10 / 2.60 | 2.10 / 2.42 | 2.10 / 2.53 | 2.10 / 2.26 | 2.10 / 2.34 | 2.10 / 2.53 |
| `nap`, cable (20) | 2.24 / 2.61 | 2.24 / 2.57 | 2.24 / 2.68 | 2.24 / 2.40 | 2.24 / 2.40 | 2.24 / 2.67 |
| `nap`, DSL (10) | 2.26 / 2.57 | 2.26 / 2.50 | 2.26 / 2.52 | 2.26 / 2.51 | 2.26 / 2.51 | 2.26 / 2.51 |
| `nap`, fibre (6) | 2.16 / 2.29 | 2.16 / 2.28 | 2.18 / 2.31 | 2.16 / 2.31 | 2.16 / 2.29 | 2.18 / 2.28 |
| `nap`, mobile (4) | 2.45 / 3.03 | 2.45 / 2.59 | 2.59 / 2.59 | 2.46 / 2.59 | 2.45 / 2.60 | 2.46 / 2.59 |
| `nap`, without UDP (2) | 2.40 / 2.57 | 2.40 / 2.40 | 2.42 / 2.68 | 2.40 / 2.41 | 2.42 / 2.42 | 2.42 / 2.67 |

| A and B together | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| The host's CPU seconds | 553 | 567 | 638 | 588 | 613 | 651 |
| Seconds that the machine waited for the host's CPUs | 3.4 | 11 | 48 | 6.3 | 6.7 | 8.4 |

- **Promises:** all twelve plays exited 0 and tested five promises, with no violation, no failed purchase, and no wait unended or interrupted. No balance was wrong, in 1,891 to 1,900 replies for A and 1,709 to 1,713 for B.
- **Void:** `reorg`, in all six runs. Threads queued for a core for up to 0.32 to 0.49 s, so that row measures the machine and decides nothing.
- **Missed:** the scenario's `main.p99_s = 2.4`, in New 1.
- **Faster than the release's range in all three runs:** the p50 of A's naps, on both days, on every line and without UDP, and the p99 of a mean block.
- **Slower:** no wait is above the release's range in all three runs. The clearest is the p99 of `bad-day-ready`, above it in two (2.45 and 2.65, against 1.88 to 2.07). A napping node also computes more while the data comes (79 to 95 ms in `main`, against 62 to 72, though partly moved from earlier phases), and receives about 3% more on cable.
- **Also above it:** the p99 of `bad-day` in two runs (2.40 and 2.44, against 2.17 to 2.37), of `start` in two (2.44 and 2.50, against 2.30 to 2.43), of `main` in one (2.66, against 2.26 to 2.34) and of `buy` in one (1.30, against 0.73 to 1.20). Each is one node's wait. The p50 of `start-ready` is above it in two runs, and of `start` in one, by at most 0.03 s.
- **Not explained:** `bad-day-ready`'s slowest wait is longer than `bad-day`'s in New 1 (2.65 against 1.92), so a node bought before the lab saw it ready. `start-ready` shows the same in Old 1 and New 1. No cause was looked for.

## Where the time goes

### Beside the limit

The lab counts the limit as two round trips to a provider, the blocks' bytes, and half a trip for the swap. Times are the median of the three runs' p50s of `main`, and KB the range of their medians.

| Line | Limit, s | Old, s | New, s | New over the limit | KB received, old | KB received, new |
|---|---|---|---|---|---|---|
| Cable | 0.28 | 0.832 | 0.656 | 2.3 | 1,209 to 1,218 | 1,240 to 1,251 |
| DSL | 0.47 | 0.868 | 0.732 | 1.6 | 1,243 to 1,267 | 1,251 to 1,271 |
| Fibre | 0.16 | 0.524 | 0.398 | 2.5 | 1,216 to 1,222 | 1,246 to 1,276 |
| Mobile | 1.15 | 2.14 | 1.81 | 1.6 | 1,269 to 1,314 | 1,315 to 1,348 |

In B's `nap` the limits are nearly the same, so cable takes 8 times its limit. A node there receives 1,299 to 1,474 KB, against 1,277 to 1,328.

### Phases of `main`

Half, 90% and last are seconds from the wake until the end of the phase. With 60 waits, 99% is the last. The other columns are mean milliseconds in the phase for the quickest 90%. Each cell has runs 1, 2 and 3.

| New | Half | 90% | Last | Mean | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00, 0.00, 0.00 | 0.00, 0.01, 0.00 | 0.01, 0.01, 0.02 | 3, 3, 3 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 3, 3, 3 |
| First answer | 0.09, 0.09, 0.09 | 0.16, 0.16, 0.16 | 0.25, 0.25, 0.23 | 92, 92, 91 | 6, 7, 8 | 11, 11, 10 | 0, 0, 0 | 2, 3, 3 | 72, 71, 70 |
| Headers | 0.15, 0.14, 0.14 | 0.34, 0.33, 0.23 | 0.40, 0.45, 0.42 | 54, 54, 49 | 11, 12, 12 | 18, 19, 17 | 3, 3, 3 | 3, 3, 4 | 19, 16, 13 |
| First data | 0.15, 0.14, 0.14 | 0.34, 0.33, 0.27 | 0.40, 0.45, 0.43 | 1, 3, 2 | 0, 1, 0 | 0, 1, 0 | 0, 0, 0 | 0, 0, 0 | 1, 1, 1 |
| All data | 0.59, 0.58, 0.59 | 1.06, 0.83, 0.84 | 1.83, 1.85, 1.84 | 422, 413, 420 | 79, 88, 95 | 150, 149, 150 | 3, 3, 3 | 30, 33, 33 | 160, 140, 139 |
| Synced | 0.59, 0.58, 0.59 | 1.06, 0.83, 0.84 | 1.83, 1.85, 1.84 | 2, 0, 2 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 1, 0, 1 |
| Both balances | 0.61, 0.61, 0.60 | 1.07, 0.84, 0.85 | 1.84, 1.87, 1.85 | 12, 11, 10 | 10, 10, 10 | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Preview | 0.62, 0.62, 0.61 | 1.08, 0.85, 0.87 | 1.86, 1.88, 1.87 | 13, 16, 17 | 12, 15, 17 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Bought | 0.69, 0.68, 0.68 | 1.13, 0.91, 1.00 | 2.66, 2.02, 2.02 | 66, 61, 67 | 18, 20, 21 | 8, 9, 8 | 1, 1, 1 | 5, 6, 7 | 34, 25, 29 |
| All | | | | 664, 653, 661 | 21%, 24%, 25% | 28%, 29%, 28% | 1%, 1%, 1% | 6%, 7%, 7% | 44%, 39%, 39% |

| Old | Half | 90% | Last | Mean | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 | 0.01, 0.01, 0.01 | 3, 3, 3 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 3, 3, 3 |
| First answer | 0.09, 0.09, 0.09 | 0.16, 0.16, 0.16 | 0.26, 0.26, 0.26 | 93, 93, 93 | 6, 6, 7 | 12, 12, 11 | 0, 0, 0 | 2, 3, 2 | 72, 72, 72 |
| Headers | 0.18, 0.19, 0.19 | 0.34, 0.34, 0.34 | 0.41, 0.71, 0.41 | 90, 96, 99 | 15, 16, 17 | 20, 21, 20 | 3, 4, 4 | 5, 6, 6 | 47, 50, 51 |
| First data | 0.25, 0.27, 0.27 | 0.49, 0.48, 0.49 | 0.57, 0.84, 0.56 | 72, 73, 76 | 10, 11, 13 | 12, 12, 14 | 1, 1, 2 | 5, 5, 6 | 44, 42, 41 |
| All data | 0.68, 0.69, 0.66 | 1.23, 1.12, 1.31 | 1.92, 2.01, 1.75 | 407, 397, 395 | 65, 62, 72 | 141, 140, 139 | 1, 1, 1 | 24, 24, 26 | 176, 171, 157 |
| Synced | 0.68, 0.69, 0.66 | 1.23, 1.12, 1.31 | 1.92, 2.01, 1.75 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Both balances | 0.70, 0.70, 0.67 | 1.23, 1.12, 1.32 | 1.92, 2.02, 1.76 | 10, 8, 9 | 9, 8, 9 | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Preview | 0.79, 0.79, 0.77 | 1.33, 1.22, 1.41 | 2.20, 2.19, 2.13 | 92, 91, 94 | 20, 19, 23 | 7, 8, 9 | 0, 0, 0 | 6, 6, 8 | 58, 59, 55 |
| Bought | 0.85, 0.85, 0.83 | 1.38, 1.28, 1.47 | 2.34, 2.31, 2.26 | 59, 57, 57 | 15, 15, 17 | 8, 7, 8 | 1, 1, 1 | 5, 5, 6 | 30, 30, 25 |
| All | | | | 824, 817, 826 | 17%, 17%, 19% | 24%, 24%, 24% | 1%, 1%, 1% | 6%, 6%, 6% | 52%, 52%, 49% |

The gain of about 160 ms is in the headers (about 40), the first data (70) and the preview (75). The rest of the data takes about 20 ms longer, and the swap about 7. The data is now nearly two thirds of the wait.

On A's bad day the shares are much the same. New has 23 to 24% computing, 27 to 28% on the line, 1 to 3% disk, 6 to 7% queued and 39 to 42% waiting. Old has 17 to 21%, 24%, 1 to 4%, 6 to 7% and 44 to 51%.

### Phases of B's `nap`, with six faulty providers

| New | Half | 90% | Last | Mean | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 | 0.01, 0.00, 0.01 | 3, 3, 3 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 3, 3, 3 |
| First answer | 0.09, 0.09, 0.09 | 0.16, 0.16, 0.16 | 0.23, 0.26, 0.26 | 91, 91, 93 | 6, 6, 6 | 5, 5, 7 | 0, 0, 0 | 3, 3, 2 | 77, 77, 79 |
| Headers | 0.13, 0.13, 0.13 | 0.23, 0.26, 0.28 | 0.39, 0.40, 0.39 | 42, 46, 49 | 7, 9, 8 | 13, 13, 17 | 2, 4, 2 | 2, 3, 3 | 17, 18, 19 |
| First data | 0.13, 0.13, 0.13 | 0.23, 0.28, 0.28 | 0.39, 0.40, 0.39 | 0, 3, 0 | 0, 1, 0 | 0, 1, 0 | 0, 0, 0 | 0, 0, 0 | 0, 1, 0 |
| All data | 0.57, 0.54, 0.57 | 1.10, 0.86, 0.86 | 1.95, 2.13, 1.78 | 450, 446, 490 | 89, 97, 96 | 172, 176, 226 | 3, 5, 3 | 31, 34, 32 | 156, 134, 133 |
| Synced | 2.09, 2.09, 2.09 | 2.16, 2.16, 2.16 | 2.26, 2.26, 2.53 | 1510, 1508, 1462 | 41, 41, 40 | 51, 50, 52 | 1, 0, 4 | 15, 17, 15 | 1403, 1400, 1351 |
| Both balances | 2.10, 2.09, 2.10 | 2.16, 2.16, 2.16 | 2.26, 2.34, 2.53 | 6, 11, 5 | 6, 7, 5 | 0, 1, 0 | 0, 0, 0 | 0, 0, 0 | 0, 3, 0 |
| Preview | 2.19, 2.19, 2.19 | 2.32, 2.32, 2.32 | 2.46, 2.47, 2.62 | 95, 92, 106 | 16, 17, 18 | 3, 3, 4 | 0, 1, 4 | 6, 5, 6 | 70, 65, 73 |
| Bought | 2.24, 2.24, 2.24 | 2.45, 2.44, 2.45 | 2.59, 2.60, 2.67 | 52, 51, 56 | 11, 13, 11 | 5, 6, 6 | 1, 1, 1 | 4, 5, 4 | 30, 27, 34 |
| All | | | | 2250, 2251, 2264 | 8%, 8%, 8% | 11%, 11%, 14% | 0%, 0%, 1% | 3%, 3%, 3% | 78%, 77%, 75% |

| Old | Half | 90% | Last | Mean | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00, 0.00, 0.00 | 0.00, 0.01, 0.01 | 0.00, 0.01, 0.01 | 2, 5, 4 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 2, 5, 4 |
| First answer | 0.09, 0.09, 0.09 | 0.16, 0.16, 0.16 | 0.20, 0.25, 0.18 | 91, 92, 87 | 6, 5, 6 | 6, 6, 5 | 0, 0, 0 | 2, 2, 2 | 76, 79, 73 |
| Headers | 0.18, 0.18, 0.19 | 0.27, 0.34, 0.35 | 0.70, 0.38, 0.40 | 115, 99, 102 | 14, 11, 13 | 22, 17, 17 | 3, 4, 3 | 5, 3, 4 | 71, 65, 65 |
| First data | 0.25, 0.25, 0.25 | 0.48, 0.42, 0.41 | 0.83, 0.53, 0.53 | 72, 67, 63 | 12, 12, 13 | 21, 21, 19 | 1, 1, 1 | 5, 5, 6 | 31, 29, 23 |
| All data | 0.66, 0.66, 0.69 | 1.05, 0.93, 1.08 | 2.03, 1.78, 2.01 | 449, 425, 425 | 82, 69, 85 | 200, 185, 168 | 3, 2, 7 | 26, 22, 27 | 138, 147, 138 |
| Synced | 2.09, 2.09, 2.09 | 2.16, 2.16, 2.16 | 2.60, 2.41, 2.53 | 1368, 1412, 1414 | 35, 31, 42 | 43, 45, 58 | 0, 0, 2 | 13, 12, 16 | 1277, 1323, 1296 |
| Both balances | 2.09, 2.09, 2.10 | 2.17, 2.16, 2.16 | 2.60, 2.43, 2.53 | 4, 4, 5 | 4, 4, 5 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Preview | 2.19, 2.19, 2.19 | 2.32, 2.32, 2.41 | 2.90, 2.52, 2.63 | 102, 104, 111 | 18, 16, 20 | 5, 5, 4 | 0, 3, 11 | 6, 5, 7 | 73, 76, 69 |
| Bought | 2.24, 2.24, 2.25 | 2.45, 2.44, 2.52 | 3.03, 2.59, 2.68 | 55, 55, 64 | 11, 10, 14 | 7, 6, 7 | 1, 3, 5 | 4, 3, 5 | 32, 33, 33 |
| All | | | | 2256, 2263, 2274 | 8%, 7%, 9% | 13%, 13%, 12% | 0%, 1%, 1% | 3%, 2%, 3% | 75%, 78%, 75% |

New has the data at 0.54 to 0.57 s, and then waits 1.5 s to be synced. That ends 2.00 s after the first answer, which is the slow provider's delay. So the node seems to wait for that provider, though no log was read to confirm it. The preview also still takes about 100 ms here, against 15 in A.

### Why the last ones were last

In A, the slowest return of every nap was on a mobile line, whose limit alone is 1.15 s. The table gives the phase in which it lost the most against its line's median.

| Nap | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `main` | Preview, +0.21 s | Headers, +0.33 | Preview, +0.26 | Bought, +0.70 | All data, +0.25 | All data, +0.14 |
| `bad-day` | All data, +0.27 | All data, +0.23 | Preview, +0.18 | All data, +0.04 | Both balances, +0.25 | All data, +0.18 |
| B's `nap` | Synced, +0.42 | Preview, +0.14 | All data, +0.21 | Preview, +0.13 | Preview, +0.14 | All data, +0.21 |

New 1's 2.66 s in `main` had 574 ms of waiting in its last phase. New 2's 2.44 s in `bad-day` had 216 ms of disk before both balances. In B the slowest was on a mobile line too, but for Old 3 and New 3, where it was on cable without UDP.

## Limits of this test

There is one seed, proofs are off, the ledger is small, and the fleets are far below full size. Each commit ran its own lab. In the last comparison A had all 32 cores to itself, but the release's p50 for `main` is nearly the same: 0.832 to 0.856 s now, and 0.844 to 0.884 then.

## Command

Once in each checkout:

```sh
cargo build --release --locked --target-dir target
p(){ target/release/kestrel lab run $1.toml --nodes $2 --seed 77301 --proofs off --worlds w$1 --out p$1 --prepare-only; }
p b 80 & p a 100 && wait
```

Each run, followed by a Python script that printed from each `report.json` and `phases.md`:

```sh
ulimit -n $(ulimit -Hn); rm -rf a b
r(){ timeout -k 2 248 taskset -c $3 target/release/kestrel lab run $1.toml --nodes $2 --seed 77301 --proofs off --worlds w$1 --out $1 >$1.log 2>&1; }
r a 100 0-17 & r b 80 18-31 & wait
```

`a.toml` is `nap-short.toml` of [the last comparison](speed-after-the-first-fixes.md#command). `b.toml`:

```toml
run={give_up_s=30}
homes={}
world={live_outputs=50000,snapshot_age_blocks=20,offers=300}
fleet=[{name="l"},{name="n",share=0.5,start={away={blocks=10}}}]
step=[
{at_s=1,do="start",nodes="n",over_s=15},
{at_s=20,do="purchase",nodes="l",count=30,over_s=25,event="buy"},
{at_s=50,do="mine",repeat=3,every_s=10,event="block"},
{at_s=80,do="reorg",depth=6,blocks=7,event="reorg"},
{at_s=100,do="sleep",nodes="n"},
{at_s=101,do="stop",providers=[1,2]},
{at_s=101,do="pause",providers=[3]},
{at_s=101,do="lie",providers=[4],lies=[{slow={delay_ms=2000}}]},
{at_s=101,do="lie",providers=[5,6],lies=["omit","wrong-ledger-hash"]},
{at_s=106,do="mine",event="first"},
{at_s=126,do="mine",repeat=9,every_s=4},
{at_s=168,do="wake",nodes="n",over_s=22,event="ready",with_purchase="nap"}]
```

## The same on 3f01e76a

Old is 73fd7b9c, run again. New is 3f01e76a. The scenarios, seed, command and kind of machine are as above, with three runs of each, in turns. A nap until bought typically takes 0.68 to 0.69 s, against 0.84 to 0.86 s. Its p99 is no better, and with six faulty providers it still takes 2.24 s.

p50 / p99 in seconds, with the number of waits in brackets. Below 100, the p99 is the slowest one. A star means void.

| A | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `main` (60) | 0.864 / 2.23 | 0.852 / 2.49 | 0.844 / 2.16 | 0.692 / 2.62 | 0.688 / 2.05 | 0.676 / 2.34 |
| `ready` (60) | 0.708 / 1.93 | 0.684 / 1.89 | 0.676 / 1.86 | 0.612 / 1.91 | 0.596 / 1.89 | 0.596 / 2.34 |
| `bad-day` (60) | 0.848 / 2.31 | 0.824 / 2.34 | 0.856 / 2.26 | 0.696 / 2.10 | 0.692 / 1.83 | 0.684 / 2.25 |
| `bad-day-ready` (60) | 0.676 / 2.98 | 0.676 / 2.04 | 0.704 / 1.97 | 0.608 / 1.89 | 0.620 / 1.68 | 0.608 / 1.80 |
| `start` (60) | 0.988 / 2.65 | 0.984 / 2.54 | 1.01 / 2.52 | 0.972 / 2.30 | 0.948 / 2.42 | 0.956 / 2.43 |
| `start-ready` (60) | 0.812 / 2.05 | 0.788 / 2.25 | 0.824 / 2.09 | 0.804 / 2.13 | 0.800 / 2.40 | 0.804 / 2.70 |
| `main`, cable (30) | 0.860 / 1.27 | 0.836 / 1.41 | 0.848 / 1.29 | 0.660 / 0.976 | 0.644 / 1.07 | 0.648 / 1.09 |
| `main`, DSL (15) | 0.904 / 1.21 | 0.908 / 1.18 | 0.844 / 1.18 | 0.740 / 1.05 | 0.756 / 1.02 | 0.760 / 0.944 |
| `main`, fibre (9) | 0.532 / 0.655 | 0.528 / 0.651 | 0.492 / 0.749 | 0.402 / 0.503 | 0.466 / 0.585 | 0.426 / 0.512 |
| `main`, mobile (6) | 1.95 / 2.23 | 2.11 / 2.49 | 1.98 / 2.16 | 1.85 / 2.62 | 1.78 / 2.05 | 1.89 / 2.34 |
| `main`, without UDP (4) | 0.988 / 1.21 | 0.944 / 1.41 | 1.10 / 1.29 | 0.732 / 0.942 | 0.956 / 1.07 | 0.776 / 0.943 |

| B | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| `buy` (30) | 0.240 / 0.808 | 0.268 / 0.819 | 0.276 / 0.823 | 0.272 / 0.822 | 0.270 / 0.765 | 0.278 / 0.743 |
| `block` (240) | 0.270 / 0.768 | 0.258 / 0.776 | 0.266 / 0.700 | 0.258 / 0.660 | 0.255 / 0.596 | 0.258 / 0.760 |
| `reorg` (80) | 0.768 / 1.54* | 0.712 / 2.17* | 0.748 / 1.34* | 0.716 / 1.72* | 0.756 / 1.40* | 0.728 / 1.46* |
| `first` (40) | 1.70 / 2.89 | 1.58 / 4.73 | 1.65 / 3.58 | 1.53 / 3.33 | 1.58 / 2.85 | 1.73 / 3.13 |
| `nap` (40) | 2.24 / 4.73 | 2.24 / 2.60 | 2.24 / 2.60 | 2.24 / 2.61 | 2.24 / 2.81 | 2.24 / 2.59 |
| `ready` (40) | 2.10 / 4.42 | 2.10 / 2.26 | 2.10 / 2.26 | 2.10 / 2.27 | 2.10 / 2.27 | 2.10 / 2.27 |

- **Promises:** all twelve plays exited 0 and tested five promises, with no violation, no failed purchase, and no wait unended or interrupted. No balance was wrong, in 1,894 to 1,900 replies for A and 1,708 to 1,711 for B.
- **Void:** `reorg`, in all six runs. Threads queued for a core for up to 0.34 to 0.40 s, so that row decides nothing.
- **Missed:** the scenario's `main.p99_s = 2.4`, in New 1 (2.62) and Old 2 (2.49). Both were on a mobile line and lost the most in the last phase.
- **Slower:** no wait in these tables is above the release's range in all three runs. The p99 of `start-ready` is above it in two. In one run each, so are the p99 of `main` (on mobile) and of A's `ready`, and the p50 of `first` and of `buy`. In B's `nap`, the p99 is above it in two runs on cable (2.43 and 2.54, against 2.40) and on mobile (2.61 and 2.81, against 2.53 to 2.60).
- **Costs more:** the host's CPU seconds for A and B together are 592 to 606, against 571 to 576, or 4.5% more. A node on cable receives about 3% more in `main`.
- **Still not explained:** the slowest wait until ready is longer than the slowest until bought, for `start` in New 3 and `bad-day` in Old 1.

Phases of `main` in New 2, the middle run both in order and by p50. The columns are as above.

| New 2 | Half | 90% | Last | Mean | Computing | On the line | Disk | Queued | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Running | 0.00 | 0.01 | 0.01 | 3 | 0 | 0 | 0 | 0 | 3 |
| First answer | 0.09 | 0.16 | 0.26 | 92 | 7 | 11 | 0 | 2 | 71 |
| Headers | 0.14 | 0.33 | 0.51 | 52 | 12 | 17 | 3 | 4 | 16 |
| First data | 0.14 | 0.33 | 0.51 | 3 | 1 | 0 | 0 | 0 | 2 |
| All data | 0.59 | 0.93 | 1.88 | 433 | 89 | 152 | 3 | 33 | 156 |
| Synced | 0.59 | 0.93 | 1.88 | 0 | 0 | 0 | 0 | 0 | 0 |
| Both balances | 0.59 | 0.94 | 1.89 | 10 | 10 | 0 | 0 | 0 | 0 |
| Preview | 0.61 | 1.01 | 1.91 | 18 | 16 | 0 | 0 | 0 | 1 |
| Bought | 0.69 | 1.07 | 2.05 | 70 | 21 | 9 | 1 | 6 | 32 |
| All | | | | 682 | 23% | 28% | 1% | 7% | 41% |
