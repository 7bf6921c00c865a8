# A page that goes bad after it was checked

## The problem

Replay checked each page of a table once. We reasoned that a later misreading would change the ledger hash, which is compared
with the providers'. The [independent check](independent-check.md) overwrote a few bytes of a table under running nodes, and showed
what that missed. A damaged row or bucket makes an entry look absent, so a valid transfer turns void. The comparison comes only at
the tip, and a node that was catching up had by then saved the wrong ledger as a snapshot. After a restart it gave that as
`last_verified`. A provider signed the wrong hash, and was blamed.

Absence is the usual answer, since most inputs and all new outputs hold no tokens. So it is not enough to look again only when a lookup fails.

## Options

Nanoseconds to apply one token transaction at 2,000,000 outputs, from `kestrel lab bench replay`: three seeds of two rounds, all at once,
each on a core of its own on a shared machine. Each cell is the median and the range.

| | Full blocks | Mean blocks |
|---|---|---|
| Each page once, which is wrong (557e1e6) | 1,300 (950 to 1,430) | 1,980 (1,850 to 2,500) |
| **Each block checks the index pages that it uses** (7cd126c) | 2,030 (1,800 to 2,350) | 3,900 (3,730 to 4,740) |
| A sum in memory for each 128 bytes of the index, checked at every lookup (126bc51) | 2,770 (1,690 to 3,070) | 3,340 (3,070 to 3,510) |

Both of the last two also check a row's page whenever the row is not the one sought, and a block's mapped rows when their keys are read.

We expected the small sums to cost next to nothing. They were no better with full blocks, perhaps because new tables come often and each
needs its sums made. So we kept the simpler one. It makes the whole check and replay about a third slower, with full blocks and with mean ones.

Among 2,000 real nodes, with the two commits taking turns on an idle machine, the p99 of `reorg-storm-full` was 5.63, 5.66 and 6.10 s before (557e1e6) and
6.04, 6.05 and 6.21 s after (7fef983). The ranges overlap, but it now misses its 6 s more often than not. `full-block` had a median of 2.17 s on both.
Three runs of it at 3.0 to 3.2 s looked like a regression, but taking turns on that same machine later gave 2.08 to 2.18 s before and 2.11 to 2.21 s after.

A release snapshot's sums are BLAKE3, which is too slow to repeat. So a page that has passed gets a 32-bit XXH3 in memory, about 230 KB
for 2,000,000 outputs, and later reads compare that.

Not built: a sum in each bucket, which needs a new format and new release pins; and checking only before a snapshot or a reply, which
would have to track the pages that every thread has used.

Sums in memory [came back later](catch-up-cpu.md), for 64 bytes each, once a profile showed what the pages cost among many tables.

## Damage under a new snapshot

A random fault flipped bytes in pages that the next start never read. The node went on, called a new snapshot complete, and was killed. The start after that did read
those pages, and went back to the genesis, which broke promise 4. So a snapshot's task now first checks the pages under it that this process has not yet checked. That is one
pass over the ledger for each start, in the background, and a night's replay has touched most pages anyway. Its time has not been measured by itself.

## What is still trusted

Memory itself, and the microseconds between a check and its use. A found row was once trusted on its own sum, which [was wrong](bugs/damaged-spend-row-is-replayed.md).
