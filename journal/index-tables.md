# The index as tables under one root

## The problem

In 0.6.0 a wallet asked every provider to look its keys up, since nothing but a provider's word tied an answer to its index. A night cost each of the 14 about 4.4 KB each way and a connection, so one provider could serve about 1,000 nights a second.
A provider that did not answer cost far more: another had to stand in for it, or the wallet read whole blocks, which is 300 GB for a restore. Filters, lookups, commitments, addenda and hearings were five mechanisms for one question.

The aim was one structure that any host can serve, that honest providers agree on, and in which any difference convicts someone. A spike had measured the sizes: 12 KB for the lab's mean block, 0.5 MB for a night and 6.1 MB for two years.
It had no disputes, and no liars. [The manual](../docs/spec/index.md) has what was built.

## The shape of a table

| Option | For | Against |
|---|---|---|
| The spike's: a full binary tree whose depth and Rice parameter follow from the table's count of entries | Buckets of even size, and a simple tree | A liar claims another count. The two trees then have no place in common, and nothing short of the whole table shows the count false. Strangers can also grind one bucket to any size |
| A depth that follows from the range's size alone | Any two can be compared | Blocks have from 0 to 24,390 entries. The depth is wrong for one end by 14 levels, and a ground bucket still needs pages |
| 0.6.0's: a prefix trie on fingerprints, with a sketch inside it | The shape follows from the entries | One fingerprint in every block is one leaf of 122,880 entries. Nothing local says whether a fork should have been a leaf |
| **A prefix trie on fingerprint and offset, whose digests carry their counts up to 13** | No leaf has over 12 entries. Each fork can be checked where it stands | Digests have 124 bits in place of 128 |

The count in the digest is what makes the bisection total. Without it, one side's leaf can meet the other's fork, and the fork's side must then be walked until it shows 13 entries or is seen to have fewer, which is a further kind of
conviction. With it, a needless fork never decodes. A leaf is simply split as if it were a fork, and some half must differ, since the counts do. A full Merkle sum tree would do the same for about 3 more bytes on each 16-byte digest.

The same reasoning removed all other kinds of malformation from the dispute. An object that is not in its one spelling fails to decode, so its signer owes it. A liar could always get that outcome by sending nothing, so convicting it instead would gain nothing.

Scripts and spends are one trie, split by the first bit. The spike's two columns needed two of everything.

These are measured with `kestrel lab bench index`, for 600 scripts and 2,350 spends a block, 2,500 keys and 20 coins. One script in ten is a busy key's. Each row changes one thing. Bytes are exact for the seed. Times are from one run each on a shared machine, and varied by half between runs.

| Entries in a leaf | An era's opening, KB | Stored for a block, bytes | The provider's time for it, ms |
|---|---|---|---|
| 6 | 276 | 12,874 | 29 |
| **12** | 286 | 12,653 | 20 |
| 14 | 293 | 12,626 | 18 |

| A page of storage, bytes | Stored for a block, bytes | The provider's time for an era's opening, ms |
|---|---|---|
| 400 | 13,448 | 12 |
| **1,000** | 12,653 | 20 |
| 4,000 | 12,098 | 55 |

Pages are no part of what is signed, so they can change in any release.

## Sketches

The spike gave every table a sketch, whose width followed from its count, and read large ones by bucket. That saves about a fifth of a restore, but takes a second round trip and a second trie, and a width that depends on a count can't be bisected.
Only a sketch that is taken whole hides a wallet's keys, and an era's would be 1 to 10 MB. So only tables of 30 and 240 blocks have one, and its width is fixed.

| Widths at 30 and 240 blocks | A night, KB | From a provider, KB | If every output is taproot: a night | From a provider |
|---|---|---|---|---|
| 21 and 23 | 595 | 52 | 2,827 | 267 |
| **22 and 24** | 621 | 40 | 3,140 | 168 |
| 23 and 25 | 652 | 33 | 3,483 | 110 |

Providers' lines are the scarce ones, and false matches tell a provider of more keys, so the narrowest was not taken. At 25 bits a liar's densest sketch would not fit a message.

A block's own table is taken whole, and has neither a sketch nor a trie. A nap of ten blocks so takes 119 KB where the spike took 30, and tells nobody anything.

## What a root promises

The plan was that equal nodes need one search, and that any two differing roots end in a conviction or in a side that does not open. Both were wrong.

- **A node's children do not vouch for its table.** Liars can sign true children under a merged table that hides a payment. A pruned or lagging honest provider has signed only the children. So a wallet goes by tables.
- **An honest provider can't open every table that it has signed.** It keeps one level of old tables, since six would take six times the disk. A liar that falsifies only a dropped table makes the roots differ, and the bisection then ends with the honest side owing a step.
  Making the table again would mean reading a peak of up to 4 GB at a stranger's word. So a root *offers* a set of tables that follows from its heights, and only tables that both offer are compared. Two different roots can therefore agree.

The other way was to commit only to offered tables, with a separate tree of block hashes. That needs two trees, and a root's list would grow to about 5 KB for each block.

A comparison uses no headers, because a node has none from before the genesis, and liars would pick exactly those blocks. Each link names its range's last block. Two roots that name the same block at one height and different ones below it are bisected to the
height where they part, and one header convicts.

Evidence that could be sent, with the root, the path and the block, was built and then taken out. Relays cache a dispute's objects anyway, so each node runs the same comparison on them.

## Storage

The first plan had a storage trait and a chain to check pieces against, as 0.6.0's segments had. Putting the parent's hash in each piece removed both, and rewinding too: the index walks down from any block's id. A merge is due as soon as its blocks are there, and
counts some blocks later. Letting a root choose its own peaks would have needed no depths, but a liar could then sign tables that nobody else has, which can't be disputed.

## Results

| For 2,500 keys and 20 coins, in KB | The spike | Built | Of that, from a provider |
|---|---|---|---|
| Stored for a block | 12.3 | 12.6 | |
| A nap | 30 | 119 | 0.3 |
| A night | 498 | 623 | 40 |
| A weekend | 3,242 | 2,584 | 139 |
| Three weeks | 1,799 | 2,646 | 1,779 |
| Two years | 6,141 | 7,612 | 6,743 |

The aims were 600 KB for a night and 8 MB for a restore, so the night misses by 4%. About 240 KB of it is the 21 newest blocks, which are in no merged table yet and come whole. With 1,000 keys an era's opening is 139 KB in place of 285, and a night is the same.

**A night costs one provider 40 KB, where the aim was 600 bytes.** That aim had relays serve the openings, which would show a stranger 16 bits of each coin. It is about half of what 0.6.0's lookups cost all 14 together, and needs one connection in place of 14.
But if 200,000 wallets wake from a night at once, each provider sends 570 MB, which its ration of 4 MB/s spreads over a calculated 143 s. Three quarters of it is for coins, which no sketch covers. A wallet with 300 coins takes 243 KB.

The first full run gave 9.3 MB for two years. The benchmark had planted the busiest key of all in the wallet, by using one seed twice, and its root began at a multiple of 15,360, which leaves up to seven more peaks at the low end. Each of those costs
a restore 400 KB, so a provider should begin at a multiple of 122,880.

A merge takes about 230 ns an entry, against the spike's 90, which had no checksums, pages or inputs to decode. It was not tuned: the largest merge takes minutes and has 16 hours.

In the model at 200 or 300 nodes and the small size, the waits in seconds were these, from one seed each. The later build also has other changes, to the vote and to orders.

| Scenario and event | Before, p50 and p99 | With tables |
|---|---|---|
| `home-wake` | 1.76 and 10.35 | 1.70 and 10.54 |
| `home-block`, a full block | 0.65 and 1.22 | 0.69 and 1.27 |
| `home-reorg` | 1.09 and 1.64 | 0.92 and 1.78 |
| `day-mix`, the first block | 36.98 and 36.98 | 1.66 and 2.83 |
| `day-flap`, a block | 6.21 and 16.32 | 1.38 and 6.18 |
| `day-slow6`, a block | 6.11 and 6.74 | 1.44 and 4.93 |
| `day-ignoring`, a nap | 1.90 and 3.10 | 0.72 and 5.13 |

## How it is tested

The tests keep a naive list of every hit of a chain of 19,700 blocks, and a forger that builds tries with none of the pieces' code. It corrupts one range in one of eight ways, and the dispute is run as a relay would run it, against an honest index that has dropped all that it may.
A false entry, cell or block must convict its author, a malformed object must leave it convicted or owing, and the honest side must never be either.

That found one fault: a dispute could need a block that no object at hand named, so no relay would have fetched it. Fourteen faults were then planted in the crate, and five survived. Four showed missing tests, among them an entry beyond its range, which
would have reached a panic. The fifth showed a guard that did nothing of use, which was removed.

The model's family `deposits` runs the wallet's real search, the relays and the monitors against liars that sign and open an index of empty blocks. Its first 270 seeds passed. With a planted fault, in which one table of a range stands for any other, 6 of the first 20 fail.
