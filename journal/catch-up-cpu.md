# The CPU of a catch-up

The target is 1 ms for each block at 2,000,000 entries, with all threads of a real node. **It is missed by a factor of three to four.**

`scripts/catch-up-cpu.py PROGRAM` measures it, also for release a42652a4. Three nodes catch up 3,600 mean blocks. All runs here were on a 32-core virtual machine with a load of 100 to 400.
It had no time for 120 proofs, so the nodes took bundles and bare runs, at 90 KB a block. [A proven catch-up](#a-proven-catch-up) has a fifth of the bytes, but also checks proofs and looks up names.

## The floor, and where the time goes

These are milliseconds for each block, from one `perf` run each. The floor is an estimate for proven runs.

| Thread | Floor | Before | Line sums | And shared glances |
|---|---|---|---|---|
| Lookups | 0.05: 3,500 buckets and 200 rows, with overlapping cache misses | 1.14 | 0.60 | 0.45 |
| The ledger and the wallet | 0.05: rules, hash and 400 changes | 0.81 | 0.61 | 0.50 |
| Snapshots | 0.1: 50 KB written four times | 0.40 | 0.35 | 0.31 |
| The network, with the lab's line shaping | 0.05: 15 datagrams | 0.86 | 0.73 | 0.65 |
| Checks | 0.5: range decoding, txids and the proof | 0.62 | 1.29 | 1.12 |
| Of all that, replay's checks of pages | | 1.06 | 0.33 | 0.24 |

Only the first two rows' code changed, so the next two show the noise: a fifth. The first run's nodes took mostly bundles, and the later ones bare runs, which cost more to check.

By the nodes' CPU clocks, a42652a4 took 5.9 ms and the last column's build 4.3 ms, a minute apart. But that build's profile, at a quieter time, adds up to 3.1 ms, and the first column's took 4.0 ms.
So the totals need a quiet machine.

## What changed

**Line sums.** A block looks up about 550 outpoints in each of several tables, so nearly every bucket cost the sum of a whole page. Now each 64 bytes of an index get a 32-bit sum in memory when their page passes,
and every lookup compares it. That is stricter than once a block, and no file changes. It takes 400 KB for 2,000,000 entries. [An earlier trial](late-damage.md) had dropped this idea for want of a gain on full blocks,
whose lookups share pages. Full blocks have not been timed again.

**Shared glances.** The ledger's thread woke a lookup thread for each block, and now does so for about eight mean ones. In the same step, a lookup whose first row is not the one sought stopped checking its bucket's page as well.

**Carryless products.** A proof's check makes about 700,000 products by fixed factors, which used tables. They now use `pclmulqdq` where the processor has it. We expected 5 ns a product. Alone, in the median of five turns, they went from
29 ns to 20 ns, because the call cannot be inlined. Compiling the whole loop with the feature gave 16 ns in a trial. That is perhaps 6 ms off a check of 29 ms, but the whole check has not been timed, so the model still charges 27 ms.

## A proven catch-up

Sixty real proofs were out of reach, so a trial build took 166 KB of filler for each proof, and a real proof's check was timed apart. Three nodes caught up 1,800 blocks at 19.2 KB each, at a load of about 150.
They took **2.92 to 3.17 ms** a block without the proofs' checks, and a check added 0.9 ms. The parts are shares of one profile, and the floors are estimates.

| Part | ms a block | Floor | What would cut it |
|---|---|---|---|
| The proof: the library's ring switch | 0.33 | 0.03 | It scales a 192-bit matrix bit by bit, with products in software. That is inside its `verify_readings`, so it needs a fork, or our own copy of a step on which soundness rests |
| The proof: the rest | 0.57, now 0.36 | 0.1: 650,000 products, four at a time | `vpclmulqdq` |
| Decoding and txids | 0.36 | 0.1 | Another coder. Each bit waits for the last |
| Names | 0.43 | 0.06: two cache misses each | A name that included the byte by which buckets tag their rows. Today each name reads a whole bucket's rows in every table |
| Lookups | 0.64, half of it pages' sums | 0.2: 200 pages from memory | A sum for each whole row, in a new format of tables |
| Rules and the ledger's hash | 0.39 | 0.05 | Fewer allocations and hand-offs for each block |
| Writing snapshots, and logging and holding runs | 0.51 | 0.1 | Fewer snapshots while far behind, at the price of a longer replay after a crash |
| The network, with the lab's line | 0.49 | 0.05 | The scheduler runs after each applied block |
| The wallet's look-up of every key | 0.12 | 0 | |
| Signatures | 0 | 0 | A replay checks none, and a start checks a few dozen |

The floors add up to 0.7 ms, so the target needs nearly every row near its floor, and three new formats. The whole has not been timed since the change below. At 3.7 ms and 19 KB a block, four of these cores fill about 170 Mbit/s. Even 1 ms would fill only 600.

| Change | Before | After | |
|---|---|---|---|
| A check's loops are compiled with `pclmulqdq`, with six products in place of nine, powers in batches, and tables that fit the heap | 27 ms | 21 ms | Kept |
| The range decoder divides by reciprocals, and keeps its state in registers ([the patch](attempts/range-reciprocals.patch)) | 9.4 to 10.1 ms | 9.1 to 9.6 ms | Not worth its code |

Those are for a run of 30 mean blocks: the least of 101 checks, in three turns in which the builds shared one core. The check's medians fell from 48-52 ms to 36-46 ms.
We had expected our own products to be most of a check, but the library now has over half of it.

A found row has its own sum, which leaves out its weight. A spend that was misread as a creation would have its true creation in a lower table, so the page could be skipped when no lower index has the key.
That was not built: it saves about 0.15 ms, misses a misdirected sector that splits the row, and trusting a row's own sum [has been wrong before](bugs/damaged-spend-row-is-replayed.md).
