# Replay speed

The targets: on one core, checking and applying full blocks takes at most 1.5 times as long as hashing their txids
and trees with `sha2`; and eight cores are four times as fast as one. **The first is missed, at 4 to 5.** The second
is met narrowly, and some runs have missed it. Current figures are in `docs/performance.md`.

`kestrel lab bench replay` drives the node's own worker and store, on a real folder, from a peer's bytes to the
last block's balances, which it checks against the reference validator. Figures here are nanoseconds for each
token transaction: 300 full blocks on 2,000,000 outputs. Plain hashing takes 540 on a quiet machine. Rows marked
*shared* are from a machine with a load of 25 to 130 on 32 cores, and can be compared only roughly.

## Steps

| Step | Check | Apply | Index and snapshots | Eight threads | |
|---|---|---|---|---|---|
| First version (2841faf) | 1,050 | 4,800 | 1,450 | 5,600 | shared |
| SHA-256 in 16 lanes, the compact form, batched lookups, flushes as tasks | 800 | 1,970 | 3,200 | 5,200 | shared |
| A thread for each task | 900 | 2,000 | 2,900 | 2,450 | shared |
| Lookups ahead of their turn, longer runs in memory, a faster flush (f22fa44) | 900 | 1,700 | 2,000 | 1,180 | shared |
| The same | 700 | 990 | 1,360 | 690 | quiet |

**Hashing.** Txids and tree levels are hashed in batches, 16 messages at a time with AVX-512. On warm data the
whole check of an uncompressed bundle then took 276 ns, half of plain hashing. `pulp` chooses the instructions at
run time, so there is no `unsafe`. The first attempt ran 26 times *slower*: an `Fn` closure is called through a shim
that is compiled without the features, so every intrinsic became a call. Other CPUs use `bitcoin_hashes`' interleaved
SHA instructions for trees and `sha2` for txids. That path has tests but was not timed.

**The rules.** Reading payloads needs no ledger, so it is part of the check. It numbers every distinct outpoint, the
store answers them in one batch, and the rules then run on an array, in about 100 ns. A block that is one chain of
3,000 transfers is no cliff. It is three times as fast, since its entries come and go without reaching the store.

**Eight threads.** Sharing one block's lookups among three threads gained nothing (1,100 ns either way, shared).
Searching the tables for the *next* blocks, with no join to wait for, took them off the ledger's thread. A search is
used only if a table still ends at the block where it was made, because a merge across that block drops entries
that came and went.

## A last tenth

A profile was flat: no function but the table writer and the lookups had over 5%. Side by side on different cores of a busy machine, one
program varied by 20%, which hid every gain. So old and new ran *on the same core at once*, timed by their threads' CPU clocks, with the
least of two rounds taken for each block. Three seeds on three cores gave nine pairs. The table has the median ratio, and the range for totals.

| New over old | Change | 300 full blocks | 2,000 mean blocks, no spare threads |
|---|---|---|---|
| Check | Bare txids are read in bulk, and marks are compared as two words of bits | 0.98 | 0.94 |
| Apply | An index whose pages are all checked skips the check, and one vector comparison passes over an absent key | 0.93 | 0.96 |
| Index | Balances and postings share one sort | 0.80 | 0.84 |
| Snapshots | A merge passes references, and a single table is copied | 0.90 | 0.70 |
| All | | 0.91 (0.87 to 0.92) | 0.88 (0.87 to 0.91) |

The bytes on disk did not change. Peak memory in a burst of full blocks rose by 1 to 2 MB, to about 44.

## What did not pay

| Tried | Result |
|---|---|
| Keeping 200,000 or 1,000,000 changes in memory, up to a whole snapshot interval | Slower. Lookups saved less than fresh memory cost: 28% of the time went on the kernel's first touch of new pages. 120,000 was the best of 30,000 to 1,000,000, narrowly (shared) |
| One cache line for each key of the in-memory index, fetched in batches (c4a1b46) | 4.53 against 4.65 on a quiet machine, and no gain on eight threads. Reverted |
| Hashing 32 messages at once, or a loop in place of unrolled rounds | 45 ns for a Merkle node against 43, and a slower check. The lanes are bound by throughput, not latency |
| Searching each table for a whole block before the next table, with keys sorted or not | No gain beyond the noise |
| Dropping the loop that only touches a batch's buckets | Apply took a quarter to a half longer. A longer loop has fewer cache misses in flight |
| Link-time optimisation with one code unit | 1 to 2%, for a much slower build |

One wrong guess: that a long run in memory had lost, in an earlier trial, only because the views kept for undo wrote
each block again. With that removed, one core was no faster. The gain was on eight, where fewer merges let the
ledger's thread run free.

## Where the rest is

The target allows 810 ns. The check takes 700 on cold data, and the rules and the ledger hash 150, so the target
leaves nothing for storage. Storage takes about 1,650: each transfer makes 3.9 lookups in mapped tables, most of
them misses, and 2.8 changes that are sorted three ways and written out with checksums. That is the price of a node
with 15 MB of private memory that restarts at once. A ledger held in one table in memory would come nearer, at
over 200 MB.

Four savings remain, none enough alone:

- Inputs with unmarked txids can't hold tokens, if the genesis transaction is required to be marked. By arithmetic
  that is a tenth of the lookups.
- The check that a transfer's outputs are empty is 36% of the lookups (`token-rules.md`).
- One filter over all scratch tables would end most misses early.
- The first check of each page of the release takes 4 to 7% of these runs. A page fills only 4 of BLAKE3's 16 lanes, and the
  crate has no public way to hash several inputs at once.

A laptop's line delivers a token transaction every 16,000 ns, so a catch-up waits for the network, not for replay.
