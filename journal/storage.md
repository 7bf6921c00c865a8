# Where the ledger lives

## The problem

Two million entries must fit beside 15 MB of private memory, open in under half a second, give any key's balance at once, and be saved
every 100 blocks without stalling anything. In the lab, thousands of nodes also have to share one copy.

## Mapped tables against redb

Both were built, with entries, balances and entries by owner, durable at every hundredth block. The program is
`crates/store/examples/embedded.rs` in commit `cf25027`. It ran on one thread, syncs and compaction included, with three seeds, on a 32-core
AMD EPYC virtual machine that was also running three long histories. Every lookup and balance was checked.

| At 2,000,000 entries | Tables | redb 3, 8 MB cache | redb 3, 1 GB cache |
|---|---|---|---|
| Mean blocks, µs for each change | 2.3 to 3.7 | 89 to 94 | 61 to 81 |
| Full blocks | 1.1 to 1.4 | 52 to 58 | 34 to 39 |
| Open and first balance, ms | 0.8 to 1.1 | 0.5 to 0.9 | 0.5 to 0.8 |
| Balance p99, µs | 6 to 10 | 6 to 7 | 7 to 9 |
| Disk at the end, MB | 410 | 2,155 | 2,155 |

redb reads as fast and opens as fast. It loses on writes, by 25 times or more: keys are random, so each change copies a page in each of three
trees. At 90 µs a change it would apply 26 mean blocks a second, where a laptop's line brings 125. It was used plainly, with one transaction for
each block and no compaction. Sorting larger batches first would narrow the gap, but is most of the other design. Nor can a database file be shared
between nodes, or be the same bytes on every node.

## Choices inside the tables

- **Signed weights.** A spend is stored as the whole entry with weight -1, not as a short tombstone. That costs about a fifth more bytes. In return,
  rows, balances and postings share one merge, and its result does not depend on how blocks were grouped. A release snapshot is then reproducible
  without any further work.
- **No manifest.** Tables name the state that they start from, so files can't disagree about what a snapshot consists of, and stale files are harmless.
  Thinning needed no policy of its own: it is what merging by size does to the boundaries.
- **Headers in the tables.** Recoveries need old Merkle roots, so headers are part of the state. A separate header log would have been one more file
  to keep in step through crashes and reorganisations.
- **No numbers between sections.** Pointing rows at an owner table would save about 30 bytes a row, but a merge would need a map of 4 bytes for each
  row and owner: 12 MB, at this size. Not built.
- **Sums for each page, in a tree.** Hashing a 250 MB snapshot at each start is too slow when 56 nodes start each second on one machine.

## Speed

| Step, with `lab history` at mean blocks on the loaded build machine | Apply, µs a block |
|---|---|
| One lookup after another, sorting on the ledger's thread (`26eca48`) | 1,200 to 1,500 |
| Lookups in batches, so that cache misses overlap, and sorting as a task (`4cdf67b`) | 490 to 680 |

A larger overlay (130,000 and 1,000,000 changes) looked like the obvious next step, and `lab bench replay` showed no gain from it. That trial was
not a fair one: the allowance for undo stayed small, so the last blocks of each run were written a second time. In its profile the largest single cost
was the kernel supplying fresh pages for the files, so bytes written matter more here than instructions.

Release snapshots are written 2 MB at a time so that Linux can map them in huge pages. `/proc/meminfo` showed such mappings, but the machine was too
noisy to measure the gain. The node's own tables are not, because short-lived huge pages seemed to cost more than they saved.

## The first long runs

`lab history` at commit `cf25027`, three seeds, on a 32-core machine that ran these and the redb comparison side by side. Every ledger matched the reference's.

| | 20,000 mean blocks | 3,000 full blocks | 10,000 mean blocks, 20,000,000 outputs |
|---|---|---|---|
| Check and apply, ms a block | 0.74 to 0.85 | 12.2 to 12.9 | 0.80 to 0.87 |
| Peak private memory in catch-up, MB | 21 to 26 | 25 to 29 | 114 to 154 |
| The same while following | 5.2 to 5.9 | 15.4 to 18.3 | 5.5 to 6.0 |
| Peak disk, GB | 1.03 | 1.29 | 4.7 |
| Restart, s | 0.09 to 0.11 | 1.13 to 1.28 | 0.13 to 0.16 |
| Balance p99, ms | 0.04 to 0.05 | 0.17 to 0.21 | 0.05 to 0.06 |

Two targets were missed with full blocks: the restart (see below) and memory. The memory fell, also at 20,000,000 outputs, when the harness was made to work
as the node does, with one allocator arena and a thread for each task. Before, finished flushes had kept their blocks alive in a queue behind a long compaction.

## What went wrong

- The first plan checked each page once. But the ledger hash covers only the outpoint of a spent entry, so an owner misread later would have moved the wrong
  balance unseen. Rows got a sum of their own, and replies check their pages every time. That was [still not enough](late-damage.md).
- The route property found that compaction could merge across the undo window when snapshots were close together. An undo then cost every snapshot. The default
  limits could not reach it, but the simulator's can.
- With snapshots only at round heights, a restart after 99 full blocks took 1.1 to 1.3 s. Heavy traffic now gets snapshots in between.
  Those were counted in tables, so a node with threads, whose tables hold 14 full blocks each, never got one. At rest it now goes by bytes.
- Letting go of a merged-away table took up to 110 ms, on whichever thread held it last. That is a task now.
- A start removed tables that a newer one had replaced, though a killed process might never have synced the newer one's name. A power cut then lost both.
  Tests that only cut the power can't see this; one that kills first does.
- A journal could be left with a gap: a killed process's unsynced record was read from the cache, built upon, and then lost in a power cut. Now nothing is
  appended to a record that was found in one copy only until all of them have been written again.
