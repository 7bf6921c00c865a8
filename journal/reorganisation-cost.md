# What a reorganisation costs one node

## The problem

`reorg-storm-full` took 27 to 34 s at 2,000 real nodes against 6 s, and 30 MB against 15, with the host's CPU saturated. With 62 nodes
to a core, a second of wait buys each node 16 ms. `perf` on a real run of 100 nodes put a node's reorganisation at 240 ms:

| | ms |
|---|---|
| Filling the pool (reading, decoding and hashing six blocks, and copying each leaf into a B-tree), checking thin slices and encoding each again | about 85 |
| Joining slices, the rules, lookups and the log | 48 |
| Sorting each new block into a table | 22 |
| Sockets, the protocol and the lab's line shaping | about 85 |

There were 7,400 page faults. Little of this was a slow function. Most was work that the waiting trader did not need, or that had been done before.

## Steps

CPU time and private memory of a node during the event, at 100 real nodes, with the blocks before it closer together than in the scenario.
The machine was shared, at a load of 35 to 110 on 32 cores, and the same build varied by 15%. Memory is the most of any node when the run ends.

| Step | Commit | CPU, ms | Page faults | Memory, MB |
|---|---|---|---|---|
| Before | 6797338 | 240 | 7,400 | 27 |
| Sheets, thin slices held as they came, and work put off until a rest | 8b4288c | 96 to 113 | 3,100 | 18 to 19 |
| The rows of a burst in a mapped file | dfe6d2d | 101 | 1,800 | 11 |
| No trimming of a small heap, and the driver's and protocol's own savings | c3d69d4 | 89 to 95 | 730 | 11 to 12 |

[earlier-figures.md](earlier-figures.md) has the waits at 2,000 nodes.

**Sheets.** A displaced block's leaves are laid out while the node is idle, in a mapped file, so the pool is only an index of 5 bytes a leaf.
A thin slice needs just the txids to be checked. Its transactions are copied once, to be applied, into memory that the next block reuses.
A miner mostly keeps the order, so each leaf is first looked for just after the last. The price is 0.95 MB written for each full block, reorganisation or not.

**Resting.** Encoding for the log, sorting and freeing the old branch take about 30 ms together, and now follow 2 s of quiet. The log was never
synced, so a crash in between loses what a power cut already could. A relay waits 6 s, because relays were seen resting while leaves still fetched; the gain from that was not measured.

**Mapped rows.** Seven blocks of changes are 5 MB. Writing them unsorted costs about what the page faults did: two alternated pairs of runs gave
95 and 89 ms with it, and 96 and 82 without (`mapped_changes` at its maximum; the last commit without the code is 8b4288c). Memory was 11 to 12 MB against 15 to 17.
The first two blocks stay in memory, because 2,000 nodes on one disk come near the kernel's limit on dirty pages. With three, relays peaked at 15.0 MB.

## Tried, or weighed, and left

| Option | Why not |
|---|---|
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | Page faults fell from 3,100 to 1,700, with no gain in CPU time that one run could show, and an idle node took 1.5 MB more |
| A file for each mapped copy (dfe6d2d) | On this ext4, making a file took up to 7 ms after many had been removed. Copies now share one |
| Filling the pool from the log when it is needed | It remains the fall-back after a restart: about 2 ms a full block, at the worst moment |
| Sheets of txids only, with transactions decoded from the log | Not built. It would save three quarters of the sheets' bytes, but a miner that shuffles would make each block decode the whole pool |
| Slices that point into the sheets | Not built. The rules would read mapped bytes after their check, and a misread page could reach the ledger |
| Skipping the check that a transfer's outputs are empty | It is safe only until some transaction has taken effect twice, which can happen unseen in an invalid branch |

## What went wrong

- A long poll kept its last view across its wait, so 4.6 MB of blocks outlived their tables. It had gone unseen while each block was sorted at once.
- The first version of mapped rows took every layer under the newest blocks for a table. An undo can leave a block between two tables. The route
  property and 35 of 1,000 fault seeds caught it.
- Passing on a thin slice unchanged would let one sender with an empty pool fatten every copy downstream. A relay now first checks that it is as thin as can be.
- In two loaded runs of 350 nodes a few leaves reached 21 to 25 MB. Their logs suggested that they had fetched the branch in full, which two later runs with
  a probe did not show again. Whatever comes in full while there is a pool is now thinned.
- Checking each mapped row when it is read doubled the median balance call for the busiest key, to 0.8 ms. A block now remembers its busy owners' totals, which gives 0.25 ms.
- The new scenario `reorg-crashes` broke promise 2 in three runs of four, one of them with the released build. The lab stamped blocks when its full node began to check them,
  1.5 s before any provider could have them. The stamp was corrected and reviewed (c433a94), and the same seed then passed.

## What is left

The ledger's thread takes about 33 ms of samples. A quarter of that is the kernel supplying fresh pages, which this virtual machine must first get from
its host. No function has over 3 ms. Sustained replay is no faster than before, because a catch-up can't put its sorting off ([replay-speed.md](replay-speed.md)).

## Why 0.7.0 seemed slower

Beside 0.6.0, [the median on a good day rose by a quarter](figures.md#what-these-runs-showed), in void runs of 100 real nodes. These are modelled medians and p99s of 100 nodes, for each seed.

| | 0.6.0 | 0.7.0 (ea6ccd31) |
|---|---|---|
| The home world, four reorganisations | 0.52, 1.25; 0.59, 1.14 | 0.58, 1.20; 0.57, 1.27 |
| The same without wallets | 0.51, 1.14; 0.58, 1.07 | 0.54, 1.10; 0.52, 1.22 |
| `reorg-storm` | 0.70, 0.86; 0.69, 0.89; 0.71, 0.82; 0.70, 0.84 | 0.75, 0.94; 0.71, 1.00; 0.78, 0.96; 0.68, 0.86 |

**The model does not show the home world's regression,** so it is probably the processor's. With 30 real nodes, both versions side by side on an overloaded machine, a node took 87 ms of CPU for a reorganisation against 71, nearly all of the rise on the network thread.
A provider took 165 against 212. Each node now gets 69 KB of the index's tables where it got 46 KB of lookups, and relays serve some of those. That may also be why nodes send more for a mean block. Neither cause was isolated.

**`reorg-storm`'s tail is the protocol's.** In two of three traces the slowest node was a leaf that is a member of one provider. A member asks for no stripes, so it pulled over 100 of its 119 slices from that provider, while its relays said nothing until 0.5 s. One node in a thousand is a member in a large fleet.
[Giving such a leaf stripes too](attempts/member-stripes.patch) made all four seeds worse: medians of 0.79 to 0.82 s, and p99s of 0.98 to 1.01. The relays' uplinks are the scarcer thing. It was not kept.

In [a second sitting](figures.md#the-second-sitting) real runs of `reorg-storm` were quicker than 0.6.0's, but **the home world's regression stands**.
