# The wallet's fetchers keep no deadlines

## The problem

The fetch of tables and whole blocks, and that of openings and proofs, each asked one more host whenever its own timer ran out. Neither knew whether the host was slow or the node's line was full.
On a thin line the copies then shared that line, every call ran into its 20 s, and nothing ever arrived. The search's stopwatches ran on meanwhile, so a full line could also use up the time of the only honest provider.

## What was built

A fetcher still decides whom to ask, and states a *patience* with each [call](../docs/spec/swarm.md#calls). The protocol, which sees the bytes come, says when that is used up. The fetcher asks a further host only then or after a failure, and withdraws the other calls at the first good answer.

- **The patiences are the old ones,** so a silent host is passed over about as soon as before. The protocol adds up to 0.13 s for an answer's first bytes.
- **An errand no longer keeps a list of its open tries.** It reads the table of open calls. With no timer to rescue it, a second list that was once out of step would have waited for ever.
- **Every stopwatch of the search runs on the *hosts' time*,** which stands while the line is full. So do the minute for which the node keeps its own wallet's question, and the times after which a stuck provider is asked directly.
- **A whole block is bulk,** so it waits for the ledger's next block. It is withdrawn if the late provider vouches meanwhile.

## Figures

These are runs of the three bugs' scripts with real processes, on a busy machine. The second column has these changes alone, with a plain timer in place of the protocol's judgement. The third adds paced calls and the budget, and has two or three runs.

| Case | Before | Withdrawals alone | All |
|---|---|---|---|
| A restore at 0.3 Mbit/s, which needs 1.3 MB | No total after 242 s and 8.3 MB | 150 s, 5.4 MB | 40 to 55 s, 1.3 to 1.9 MB |
| A wake after 2,000 blocks at 1 Mbit/s, which takes 5.3 MB on a fast line | No total after 241 s and 30 MB | The same | 65 to 71 s, 8.1 to 8.9 MB |
| Three full blocks beside a dead provider, at 1 Mbit/s: the worst laptop | 14 MB, 17 s unsynced | 6.8 MB, 1 s | 4.1 to 4.8 MB, 0 s |

At 0.128 Mbit/s the restore took 123 s and 1.8 MB, and at 0.3 the wake took 233 s and 8.9 MB. So the times meet the target of 1.5 times the line's plus 30 s, and the bytes often miss that of 1.3 times.
About half of the wake's extra bytes are [copies of headers](bugs/headers-are-fetched-many-times-on-thin-line.md). In a trace of it, no sketch was asked for twice.

The model plays a wake after 400 blocks, in which the ledger takes nine tenths of the bytes. The times are those of the slowest of three nodes.

| Line | The line's time for 5.6 MB | Before | All |
|---|---|---|---|
| 100 Mbit/s | 0.4 s | 1.3 s, lookups 350 KB | 1.2 s, 353 KB |
| 4 | 11 s | 12 s, 494 KB | 12 s, 353 KB |
| 1 | 44 s | 61 s, 1,352 KB | 48 s, 353 KB |
| 0.3 | 148 s | 244 s, 1,631 KB | 170 s, 393 KB |
| 0.128 | 348 s | 855 s, 2,794 KB | 842 s, 587 KB |

The last row's slowest node asked for its headers again and again, since a late batch was kept only if it was full. It is now kept at any length, and the row meets both targets in the ladder's test.

On the home world's own lines, with 500 modelled nodes and one seed, these are the p50 and p99 in seconds. The second column has other changes of the same day too.

| Wait | Before | After |
|---|---|---|
| `nap-and-buy`: until ready | 0.68, 1.82 | 0.59, 1.63 |
| `day-good`: a block | 0.26, 0.72 | 0.27, 0.80 |
| A nap | 0.83, 2.16 | 0.76, 2.37 |
| A night | 1.96, 12.1 | 1.94, 12.0 |
| `day-mix`: a block | 1.62, 2.27 | 1.67, 2.27 |
| A nap | 2.10, 2.74 | 2.10, 2.75 |
| A night | 2.26, 12.2 | 2.26, 12.5 |

## What was not chosen

| Idea | Why not |
|---|---|
| Keep the timers, and run them on the hosts' time | A call that waits for room, or a host that is the line's only sender, need not fill the line as the meter sees it. Only the call's own progress tells |
| Withdraw every call that the search no longer needs | A call is paid for by its answer. A liar could sign a root, send most of a table, and sign another. So only copies are withdrawn, and blocks that stood in for a word |
| Withdraw the other calls for proofs at the first that verifies | One proof of several is news too, and a liar could end the honest provider's call with each. They go once the height has no hit left |
| Give each page of proofs a new patience | A liar could draw out 40 pages. They share one |
| Wait longer before a late word makes a wallet read the block | It would add to the first block of every real outage, whose target is 3 s. A fast line therefore still reads a block whose last word is over a second late |
| Cut a nap's tables | Ten tables take 119 KB of the 144 that a modelled nap receives for lookups, and each comes once. Less needs another format |

## What is left

With one provider in the roster the restore takes 37 s and 1.3 MB, so its extra bytes are probably parts of second copies. That was not traced.
An honest answer that is far longer than the caller's guess can be taken for late on a thin line, and is then asked of a second host. The protocol allows four times the guess, and a full line excuses about 128 KB more. That can happen to a sketch of very crowded blocks, and to a long page of proofs.
Judging roots has its own times, which a full line does not stop. Only monitors report by those.
The book's rows travel as notes and not as calls, and are outside the budget.
