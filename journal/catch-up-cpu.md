# The CPU of a catch-up

The target is 1 ms for each block at 2,000,000 entries, with all threads of a real node. **It is missed by a factor of three to four.**

`scripts/catch-up-cpu.py PROGRAM` measures it, also for release a42652a4. Three nodes catch up 3,600 mean blocks. All runs here were on a 32-core virtual machine with a load of 100 to 400.
It had no time for 120 proofs, so the nodes took bundles and bare runs, at 90 KB a block. **A proven catch-up has not been measured as a whole.** It has a fifth of the bytes, but also checks proofs and looks up names.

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

## What is left

| Item | ms a block | What would cut it |
|---|---|---|
| The proof | About 0.75 | Whole loops in vector instructions. The library's part stays in software unless it is compiled for the processor |
| Names | 0.4 to 0.5 | Fewer tables in a view |
| Range decoding | 0.2 | Each bit waits for the last, so only another format |
| Checking a found row's page | 0.2 | See below |
| The allocator's one arena | 0.3 | Fewer buffers that one thread makes and another frees |

A found row has its own sum, which leaves out its weight. A spend that was misread as a creation would have its true creation in a lower table, so the page could be skipped when no lower index has the key.
That was not built: it saves about 0.15 ms, misses a misdirected sector that splits the row, and trusting a row's own sum [has been wrong before](bugs/damaged-spend-row-is-replayed.md).
