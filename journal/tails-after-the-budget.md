# Tails after the downlink's budget

Single runs suggested that [the budget](downlink-budget.md), [calls by progress](calls-by-progress.md) and [the advance](naps.md#two-round-trips-fewer) had slowed some tails of the main job.
They had not, as far as the model can tell. The traces showed two older stalls, and those are shorter now.

## Before and after

These are p99s in seconds, for 500 modelled nodes and seeds 1 to 3. The last column has this entry's three changes, and a few others' commits.

| Wait | 70e2a9fb | de90255f | Now |
|---|---|---|---|
| `day-mix`: a nap until ready | 2.74, 2.74, 2.73 | 2.86, 2.74, 2.74 | 2.74, 2.74, 2.74 |
| Until bought | 3.31, 3.28, 3.28 | 3.38, 3.28, 3.71 | 3.28, 3.28, 3.73 |
| A night until bought | 12.9, 13.3, 13.1 | 13.5, 13.2, 13.2 | 13.4, 14.4, 13.2 |
| Awake until bought | 0.82, 1.54, 1.29 | 1.02, 1.00, 0.74 | 1.06, 1.81, 1.29 |
| The first block | 3.02, 3.09, 2.86 | 2.82, 2.75, 3.17 | 2.82, 2.75, 3.17 |
| A block; a reorganisation | 2.27 to 2.29; 2.27 | 2.26; 2.27 | 2.26 to 2.29; 2.27 to 2.28 |
| `day-good`: a nap until ready | 2.16, 2.34, 2.18 | 2.37, 2.38, 2.18 | 2.19, 2.45, 2.40 |
| Until bought | 2.81, 2.94, 2.86 | 3.06, 3.07, 2.86 | 2.78, 3.12, 3.07 |
| A night until bought | 12.8, 12.6, 12.9 | 13.0, 12.5, 12.6 | 12.5, 12.7, 13.1 |
| Awake until bought | 1.29, 0.67, 0.66 | 1.14, 1.02, 1.16 | 1.12, 1.05, 0.76 |
| A block | 0.72, 0.80, 0.74 | 0.74, 0.79, 0.74 | 0.74, 0.87, 0.72 |
| A reorganisation | 1.35, 1.38, 1.39 | 1.38, 1.38, 1.40 | 1.38, 1.38, 1.37 |
| `nap-and-buy`: a start until bought | 2.58, 2.78, 2.64 | 2.56, 2.50, 2.72 | 2.42, 2.48, 2.72 |
| A wake until bought | 2.26, 2.24, 2.37 | 2.13, 2.14, 2.13 | 2.13, 2.21, 2.13 |
| On the bad day, until ready | 1.96, 1.98, 1.93 | 1.71, 1.71, 1.70 | 1.79, 1.86, 1.88 |
| Until bought | 2.30, 2.37, 2.43 | 2.22, 2.32, 2.19 | 2.19, 2.14, 2.24 |
| The slowest of those 300 | 3.02, 2.48, 5.64 | 4.22, 4.04, 5.36 | **2.30, 2.46, 2.60** |

A day's scenario has 100 naps, of which ten are on mobile lines and five without UDP, so its p99 is the second worst of a handful.

- **The 4.48 s in `day-mix` was a maximum,** and the old build's was 4.26. In the trace, the model had reset the visit of a node without UDP to the provider that is 2 s slow. The second visit then took its own 2 s.
- **`day-good`'s nap looks 0.1 s slower, but a larger sample does not bear that out.** With 90 starts on mobile lines in each run, 15 blocks behind, their median went from 2.08 to 2.10 s to 2.02 to 2.04. The p99 over all lines went from 2.48, 2.48 and 2.45 to 2.38, 2.64 and 2.42.
  With ten blocks and two seeds, a wake's p99 fell from 1.89 and 1.99 to 1.58 and 1.66. The one slow node that we traced had a full line for 1.5 s, and then waited 0.4 s for slices from a relay that had stalled.

## An offer that has just been taken

About one purchase in 200 on a bad day took 3 s more than the others, in the old build too. We traced three. A rival had just taken the chosen offer, and eleven providers said so within 0.1 s.
The buyer then waited 3 s for a hung one, since [one yes is enough](bugs/quick-liars-call-coins-spent.md).

| Option | Verdict |
|---|---|
| End the wait once most say no | That was the old bug, in which quick liars stop a trade |
| Go on to any next row, and come back if a yes arrives | Not built. The order's amount may have changed by then, and liars could lead it far down the book |
| **Ask about up to four *spares* in the same call** | Chosen. They are the next offers of the same size within 0.1%, and count only once most providers have denied the chosen one |

Alone, it took the slowest purchase of two runs of that bad day from 4.02 and 4.08 s to 2.50 and 2.54.
It costs a question up to four more outputs. Liars that are most of those who answer can now move a swap to an offer that is 0.1% dearer, as their shortlists already could. With no near tie, the wait is still 3 s.

## A reorganisation early in an outage

Until a dead provider lapses, each wallet reads every new block whole in its place. Seven blocks are 1.55 MB, and they spread as whole objects, down the tree by which the header came.
[This scenario](attempts/reorg-in-an-outage.toml) gives the seconds until both totals, for 500 nodes and seeds 1 to 3.

| Step | Median | p99 |
|---|---|---|
| 70e2a9fb | 7.3, 7.4, 6.3 | 10.9, 12.2, 9.9 |
| cc41f38c | 7.5, 8.0, 6.7 | 11.2, 11.5, 12.4 |
| A call for each block. One call had only 1 MB under way, and the rest waited for the slowest of that | 6.1, 6.0, 6.0 | 11.8, 11.6, 14.2 |
| That, and a host gets 3 s to fetch a new block, in place of up to 10 | 5.8, 5.6, 5.7 | 9.1, 9.2, 9.2 |
| **That, with 1.25 s** (kept) | 4.5, 4.7, 4.6 | 7.4, 7.6, 7.2 |
| That, with 0.5 s | 4.3, 4.3, 4.3 | 8.3, 8.0, 6.7 |

We expected the first step to cure the tail, and it moved only the median. The two slow nodes that we traced each took all seven blocks from one peer, at one in 1.4 s, and asked no other. The shorter patience was not run without the first step.
In one seed, visits to providers for calls rose from 3 to 17, and to 66 with 0.5 s. Their bytes did not rise. No larger fleet and no real node was run.

## What is left

- **`day-mix` takes 3.3 s until bought, for a target of 2.8.** The tip round waits 2 s for the slow provider. A start without UDP first waits 0.25 s for datagrams, and then 0.24 s for one provider's welcome before it dials the rest. Its purchase takes 0.55 s more.
- **The model's buyer orders only once the node is ready,** so it never gets the head start of a real client. Each modelled purchase pays for dials and shortlists that a real one has made beside the catch-up.
- **The reorganisation still takes 7 s.** The wallet begins to read a second after the ledger has the branch. Whole blocks would have to go as slices, from several peers, to come much sooner.
