# How a provider builds, signs and serves its tables

## The problem

With [tables](index-tables.md), a provider signs one root, and a single wrong byte under it convicts the provider. In 0.6.0 a wrong lookup cost one wallet one answer.
So the provider must never sign a false root, whatever crash, damage or fork comes. It must open what it has signed, since monitors report a root that nobody opens. And the root must go out with the ledger hash,
because a second statement costs every node a message and a signature check.

## Following the chain

| Option | Verdict |
|---|---|
| Compute each leaf in the replay, and save it with the ledger, as first planned | The replay reads bundles, which lack plain transactions. A ledger that starts from a release, or is rebuilt, would also take its index with it |
| 0.6.0's: check each piece against the ledger's headers | It needed a second index and a list of hashes for the blocks before the genesis, and a rule for pieces above the tip. That rule once [stopped every search](bugs/shorter-fork-stops-every-search.md) |
| **Each piece names the block before its first** | Chosen. The index walks down from any block's id, and the first missing link is the work. Forks, crashes, damage, old blocks and other providers' blocks are all that one case |

A false root then needs a false piece. A block's piece comes only from raw bytes that match the wanted hash. A merge checks every byte that it reads, and a file's checksums are bound to its name.
Damage in a part that nobody has read leaves the root true, and shows at the first read.

The index takes its tip from the source's own poll, and reads the block beside the ledger's read. A second `getblock` costs the full node less than it would cost to tie the two together.
These are the times after the machine heard of the tip, in a development build on three cores, as the least, the median and the most of 31 blocks.

| Block | The root, ms | The ledger hash, ms | Blocks whose root was later |
|---|---|---|---|
| Empty | 0.2, 0.3, 3.8 | 0.7, 1.1, 8.1 | 1, by 3.0 ms |
| Mean | 0.2, 2.9, 9.3 | 3.5, 6.3, 15.2 | 2, by up to 1.4 ms |
| 3,000 plain transactions | 0.2, 4.3, 10.8 | 3.7, 7.3, 14.6 | 2, by up to 0.5 ms |
| Full | 3.2, 13.1, 22.6 | 15.2, 25.9, 34.9 | 0 |

So the statement nearly never waits. It still may for 150 ms, as in 0.6.0. With no wait at all, one block in 25 would have cost a second statement, to gain at most 3 ms.

## A root that is still growing

During a build, the root changes with every block that is read. Signing each would flood the swarm, and signing none would leave a night's wallets waiting for hours. A short root is therefore signed at each new tip,
and otherwise after a pause that doubles from 1 s to a minute. A build of 8,000 blocks signs fewer than ten.

Whether the provider is pruned goes by the height at which it is stuck, and is no flag. With a flag, a pruned provider that read a deep fork would have called the fork's blocks pruned, and wallets would not have waited for them.

A full node that prunes after the index is built changes nothing. The provider's root stays equal to the others', and a hit in it keeps a wallet from a wrong total even when nobody shows the block.

## What is kept

A piece goes once no root of the last ten minutes offers it. A list of signed roots on disk would have cost a write before each statement. Instead a start keeps every file that it finds for ten minutes,
and blocks' own pieces are saved too, so that a root on a dead fork outlives a restart. A restart then reads no block, where 0.6.0 read up to 80.

Three first guesses were wrong.

- **Sweeping by what roots offer** removed seven of a merge's eight children while the eighth was being read, if the merge was for the pin. While there is work, a piece now goes only once its parent is there.
- **Reading on below a large merge** left those pieces under no root, so nothing swept them. Reading now waits for the merge.
- **On a full disk,** a merged piece was dropped from memory and made again from its saved children, without end. A test found that. Nothing at or below a dropped block is now worked on until the disk takes a write.

## The others' block

A late or dissenting provider indexes the tip of most other providers, after 0.3 s. Otherwise each wallet would fetch that block whole. A statement has room for one root, so on a fork the side that moved last gets it.
The block must have a checked header, be no lower than the provider's own tip, and link to its own pieces. Without those conditions, liars could name worthless blocks, keep the honest provider's root off the real chain,
and have monitors report it. They could also get a real block signed at a false height.

## Serving

One queue with priorities would have let members starve visitors, and a flood of restores delay the steps on which a provider's say depends. Five lanes each have a queue and a rate, and restores take what the others leave.
The plan gave whole blocks only to members. But a monitor or a wallet may need one to settle a dispute, so visitors get them at 0.5 MB/s.

## The pin

| Option | Verdict |
|---|---|
| The root in the snapshot's footer | A node that never fetches the snapshot would lack it, and the maintainer would need an index |
| Each signer names its own range, and counts as unheard elsewhere | Roots with different first blocks can't be compared without their nodes. Liars could then pin a false root over blocks that an honest, pruned signer has |
| **Each signs its own root, and there is a pin only if all are alike** | Chosen. A pruned signer costs the release its pin and nothing else |

The plan was that pinned blocks need no provider's root. That would have narrowed promise 1: a provider that joins after a false release could never show what it hid. It would also have made each restore search both the pin's peaks
and the current ones. So the pin only stands in for a provider that is heard and lacks those blocks. The wallet saves for whom it did, and takes that back when the provider has its own root, or the pin is gone.
That needs no list of revoked releases, and no rescan.

## A build and a restore

`crates/provider/src/index/measure.rs` builds 33,000 blocks of 5,000 random entries on a real disk, without a full node. This was one run of a development build, with the index's crate optimised, on a busy machine.

| | Result |
|---|---|
| The build | 176 s, or 5.3 ms a block, on about one core |
| Disk | 986 MB in 178 files. That is 6 bytes an entry with the recent tables, where 0.6.0 took 8 |
| A start | 4 ms, or 0.22 to 0.25 s from a cold disk |
| The provider's time for a restore of 2,500 keys, over 37 peaks | 0.13 to 0.14 s, or 0.33 to 0.39 s from a cold disk |
| That restore's bytes, with no relay | 21 KB up and 2.5 MB down |

By arithmetic, a million such blocks take an hour and a half beside the full node's own time. At the ration of 4 MB/s, a provider serves about one such restore a second.

A real provider of 0.6.0 with 2,622 small blocks ran on while `provider index` built the tables beside it, in 2.5 s. The new provider then removed the old files, and a restored wallet had its total. Going back to 0.6.0 rebuilt the old index.
No main chain's blocks have been indexed.
