# A nap until bought: b4824e7a and ab1c015c beside the release, on a busy host

Old is 73fd7b9c. The scenarios, seed, command and kind of machine are those of [the last comparison](speed-with-one-budget.md#command). Each table has three runs of each version, in turns, old first. b4824e7a fetches headers in parts, which ab1c015c no longer does.

**These runs can't show that nothing has become slower.** In eight of the twelve, the machine waited 120 to 638 s for its host's CPUs, against 3 to 48 s in the first runs of that comparison. All of ab1c015c's are among them, and most of its waits are void.

- **Promises:** all 24 plays exited 0 and tested five promises, with no violation, no failed purchase, and no wait unended or interrupted. No balance was wrong, in 1,891 to 1,899 replies for A and 1,708 to 1,711 for B.
- **Naps:** the p50 is as before in all of b4824e7a's runs, and in ab1c015c's one valid `bad-day`. The headers take a mean of 45 to 58 ms in `main`, against 49 to 54 before and the release's 95 to 107.
- **Perhaps slower:** the p99 of `start-ready` is above the release's range in all three runs of both tables. So is the p50 of `buy` with b4824e7a, and of `reorg` and `block` in ab1c015c's two runs with the most waiting for the host. The p99 of `first` is 3.0 to 4.1, against 2.9 to 3.3 before, but the release's is 2.7 to 4.0.
- **Costs more:** in the only pair of quiet runs, b4824e7a took 9% more of the host's CPU.
- **Missed:** the scenario's `main.p99_s = 2.4`, by the release once, by b4824e7a once and by ab1c015c twice.

p50 / p99 in seconds, with the number of waits in brackets. Below 100, the p99 is the slowest one. A star means that the lab called the event void.

## ab1c015c

| Wait | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| A: `main` (60) | 0.856 / 2.16 | 0.896 / 2.39* | 0.912 / 2.32* | 0.856 / 2.24* | 0.832 / 2.58* | 0.724 / 2.41* |
| `main`, cable | 0.812 / 1.34 | 0.864 / 1.42* | 0.912 / 1.14* | 0.824 / 1.15* | 0.824 / 1.37* | 0.716 / 1.01* |
| `main`, without UDP | 1.00 / 1.42 | 1.03 / 1.42* | 0.948 / 1.05* | 0.992 / 1.01* | 0.996 / 1.64* | 0.904 / 1.09* |
| `ready` (60) | 0.696 / 1.85 | 0.720 / 1.77* | 0.724 / 2.00* | 0.664 / 1.90* | 0.696 / 2.02* | 0.620 / 1.90* |
| `bad-day` (60) | 0.820 / 2.34 | 0.852 / 2.19* | 0.876 / 2.31* | 0.720 / 2.19* | 0.720 / 2.42* | 0.692 / 2.17 |
| `bad-day-ready` (60) | 0.664 / 2.05 | 0.680 / 1.88* | 0.708 / 2.00* | 0.628 / 1.87* | 0.628 / 1.73* | 0.612 / 1.73 |
| `start` (60) | 0.976 / 2.73 | 1.13 / 2.58* | 1.02 / 2.31* | 0.948 / 2.44 | 1.19 / 3.01* | 1.03 / 2.60* |
| `start-ready` (60) | 0.796 / 2.19 | 0.892 / 2.27* | 0.844 / 1.94* | 0.780 / 2.32 | 0.956 / 2.67* | 0.856 / 2.50* |
| B: `buy` (30) | 0.274 / 1.29 | 0.312 / 0.782* | 0.284 / 0.823* | 0.342 / 1.32* | 0.346 / 0.830* | 0.276 / 0.737 |
| `block` (240) | 0.256 / 0.676 | 0.352 / 0.684* | 0.410 / 0.744* | 0.544 / 1.03* | 0.592 / 0.940* | 0.378 / 0.700* |
| `reorg` (80) | 0.788 / 1.77* | 1.34 / 1.78* | 1.70 / 2.50* | 1.61 / 2.74* | 2.16 / 3.57* | 1.12 / 2.64* |
| `first` (40) | 1.60 / 3.08 | 1.73 / 3.23* | 1.65 / 3.67 | 1.77 / 3.03* | 1.82 / 3.93* | 1.62 / 3.47 |
| `nap` (40) | 2.24 / 4.56 | 2.26 / 2.61* | 2.26 / 2.63 | 2.27 / 2.85* | 2.29 / 2.72* | 2.26 / 2.81 |
| `ready` (40) | 2.10 / 4.42 | 2.11 / 2.27* | 2.10 / 2.26 | 2.11 / 2.28* | 2.11 / 2.28* | 2.10 / 2.26 |
| The host's CPU seconds | 555 | 801 | 782 | 766 | 856 | 716 |
| Seconds waited for the host's CPUs | 1.3 | 362 | 285 | 568 | 638 | 120 |

## b4824e7a

| Wait | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| A: `main` (60) | 0.888 / 2.32 | 0.848 / 3.59 | 0.912 / 2.35* | 0.716 / 1.95 | 0.708 / 2.29 | 0.684 / 2.58 |
| `main`, cable | 0.856 / 1.26 | 0.828 / 3.59 | 0.900 / 1.23* | 0.704 / 0.962 | 0.660 / 1.03 | 0.640 / 1.16 |
| `main`, without UDP | 1.19 / 1.34 | 1.24 / 3.59 | 0.936 / 1.28* | 0.768 / 1.06 | 0.948 / 1.20 | 0.800 / 1.16 |
| `ready` (60) | 0.696 / 2.02 | 0.688 / 3.26 | 0.732 / 2.01* | 0.628 / 1.79 | 0.616 / 1.98 | 0.604 / 2.28 |
| `bad-day` (60) | 0.840 / 2.06 | 0.856 / 2.50 | 0.924 / 2.27* | 0.696 / 1.94 | 0.812 / 2.21* | 0.796 / 2.41* |
| `bad-day-ready` (60) | 0.676 / 1.75 | 0.684 / 2.04 | 0.736 / 1.77* | 0.612 / 2.64 | 0.688 / 1.85* | 0.688 / 1.69* |
| `start` (60) | 1.01 / 2.54 | 1.01 / 2.36 | 1.06 / 2.62* | 1.00 / 3.06 | 0.968 / 2.42 | 1.03 / 2.71* |
| `start-ready` (60) | 0.820 / 2.11 | 0.816 / 1.95 | 0.844 / 2.18* | 0.832 / 2.55 | 0.808 / 2.37 | 0.844 / 2.42 |
| B: `buy` (30) | 0.245 / 0.825 | 0.251 / 0.818 | 0.276 / 0.823 | 0.328 / 0.813 | 0.280 / 0.741 | 0.326 / 0.845* |
| `block` (240) | 0.298 / 0.724* | 0.300 / 0.672 | 0.308 / 0.720* | 0.324 / 0.708* | 0.284 / 0.628* | 0.398 / 0.732* |
| `reorg` (80) | 1.07 / 1.88* | 0.992 / 1.62* | 1.46 / 2.19* | 0.924 / 1.61* | 1.04 / 1.84* | 0.796 / 1.38* |
| `first` (40) | 1.56 / 3.33 | 1.58 / 2.71 | 1.90 / 4.00 | 1.82 / 4.05 | 1.77 / 3.73 | 1.74 / 3.37* |
| `nap` (40) | 2.26 / 3.93 | 2.26 / 2.61 | 2.30 / 5.90* | 2.26 / 2.62 | 2.30 / 2.80* | 2.27 / 3.30* |
| `ready` (40) | 2.11 / 3.50 | 2.10 / 2.27 | 2.11 / 2.30* | 2.10 / 2.37 | 2.11 / 2.33* | 2.11 / 2.29* |
| The host's CPU seconds | 704 | 699 | 841 | 767 | 830 | 893 |
| Seconds waited for the host's CPUs | 7.7 | 9.3 | 273 | 5.2 | 347 | 311 |

## The same scenario in the model

The model has no host to stall. With `b.toml`, 80 nodes and seeds 1 to 3, the reorganisation's p99 was 1.16, 1.16 and 1.38 s on `eb8d7aac`, and 1.30, 1.16 and 1.38 s on `79f83b26`. Seeds 2 and 3 gave the same waits throughout.
So the protocol's logic has not made it slower. That says nothing of processor time, or of the start, which that scenario lacks.
