# The baseline

Commit `481b82b`, tagged `baseline`, is the scheme with no relaying. Every lite node stays connected to all 14
providers, takes each bundle from three of them, compares, and replays. After a reorganisation it rolls back to a
snapshot and fetches again.

## Figures at 1,000 nodes

`kestrel lab run scenarios/NAME.toml --out out --nodes 1000`, seed 1, the small size of each scenario, **one run each**.
The 32-core machine was shared with compilers and other runs, at a load of 40 to 235, and every run touched 100% CPU. No
reply had a wrong balance in the five runs that ended, and each of them kept every promise.

| Scenario | p50 | p99 | Target | Providers' floor | Sent by each provider | Bottleneck |
|---|---|---|---|---|---|---|
| `mean-block` | 1.8 s | 6.8 s | 1.5 s | 1.7 s | 51-359 MB | Providers' uplinks, unevenly used: the busiest sent 628 copies of one block, where 214 is an even share |
| `full-block` | 7.9 s | 26 s | 3 s | 14 s | 154-766 MB | The same |
| `liars` | 18 s | 31 s | 2 s | 8 s | 795 MB by the honest one, 70-89 MB by the others | The one honest provider sends all 1,000 copies, and blocks come faster than it can |
| `wake` | 69 s | 73 s | 8 s | 88 s of sending, over 30 s of arrivals | 1,131-1,136 MB | All 14 uplinks full for the whole run |
| `reorg-storm` | 39 s | 52 s | 3 s | 12 s for the new branch alone | 530-851 MB | Uplinks again: it fetches everything since the snapshot, three times |
| `reorg-storm-full` | over 236 s | over 236 s | 6 s | 96 s for the new branch alone | not read | Stopped 236 s after the reorganisation, with 17 nodes ready |
| `release-storm` | over 265 s | over 265 s | 18 s | 235 s | not read | Stopped at 285 s, with 57 nodes ready |

The floor is three copies of the uncompressed bundles for each node, over 14 uplinks of 100 Mbit/s (one, in `liars`). A
node is ready at its first good copy, so a median can be under it.

The last two runs were cut off because the machine could not be held longer. They give lower bounds only, and their
replies were not checked. Both were well behind their floors: in `release-storm` the median node had not yet applied
one block. We did not find out how much of that is the scheme's queueing and how much the overloaded machine.

## What it showed

The providers' uplinks are the limit in every run that ended, already at a two-hundredth of the fleet, and the waits grow in
proportion to the number of nodes. No tuning of the node helps with that. Other nodes have to carry the blocks: see
[swarm.md](swarm.md).

## Comparisons on a quiet machine

The first covered `reorg-storm` alone, at 1,000 nodes with seeds 7301 to 7303. The baseline's p99 was 52.2, 49.4 and 48.4 s, and
that of 4f1aac0 was 2.14, 2.28 and 3.06 s, at 94 to 98% CPU: 16 to 24 times faster.

The second is in [earlier-figures.md](earlier-figures.md#against-the-baseline), and did not go as planned.

- Twelve runs never started. They were launched in pairs at the same instant, and both of each pair failed to claim ports, which
  3b1a98a has since fixed. They were the baseline's two storms, and `wake` and `mean-block` on bae53ae. The baseline's were
  made up on a second machine. There was no time for the others, so those two scenarios are compared with 2,000 nodes.
- We expected the baseline's `release-storm` to take five minutes and allowed six. No run ended, and the runner was killed
  before it wrote a report. Seed 8101 ran beside the three `reorg-storm` runs. The other two ran together, 8103 with its
  files in memory to save disk. The machine averaged 23% and 27% CPU, so the overload of the first attempt was not the only
  reason that it fell behind its floor. We still do not know how long it takes.
