# Who reads the blocks that a provider lacks

## The problem

A provider that is heard and signs no root is either a liar or an honest one that is building its index. [Only the blocks tell them apart](hearings.md#why-no-rule-meets-the-aim), so somebody must read every one.
[The search by tables](search-by-tables.md) had nobody read them. Monitors reported such a provider as *lacking*, truthfully, and wallets went on without it. [Liars could then hide a payment](bugs/rebuilding-provider-lets-liars-hide.md), which 0.6.0 did not allow.

Monitors also judged what a provider gave *them*, while a wallet waits for what it was given itself. Three patches handed over the provider's statement, its peaks and its nodes, and [two](bugs/liar-shows-monitors-another-index.md) [lies](bugs/pruned-liar-holds-long-search.md) still got through.

## Options

The figures are calculated, for one stuck provider and 200,000 wallets that each wake from a night of 500 blocks of 0.3 MB.

| Option | Cost | Verdict |
|---|---|---|
| Go on without that provider | A wrong total | Was built, and is gone |
| Call it lacking only while most of the roster sign a whole index | A wrong total whenever the liars are most | The same |
| Wait until the maintainer drops it | One volunteer's broken disk holds every total | No |
| Every wallet reads the blocks, as in 0.6.0 | 30 TB a day. All 14 providers' rations would give that in six days. A restore reads 300 GB | Only as the last resort |
| Read only the blocks at which roots differ | A missing root differs everywhere | No |
| Monitors pass on a wallet's request, or judge the statement that it waits for | Each mends one lie, and neither helps against a missing root | No |
| **Monitors build the index, and report their root** | Three more readers of each block, and about 70 bytes in a report | Chosen |

The earlier entry had dismissed this, since a total would then rest on monitors. But two lying monitors could already end the wait for any provider over a long gap, by calling its root unopened.
A false root counts only over a gap of over 16 blocks, only for a provider that has no root or has failed to open one, and only until that provider has vouched. And truthful monitors now let nothing be hidden, which their word *lacking* did.
The guess that it gives liars nothing more was wrong in two ways. They [could get round an honest third monitor](bugs/two-monitors-outvote-the-third.md), and they [could lift a signer's allowance](bugs/lying-monitors-lift-the-allowance.md).

It says something of the chain and nothing of any provider, so it does not matter what a liar has shown the monitors. That deleted the hand-over with its two messages, and the flag `lacking` from the wire and the search.

The word *unproved* stays. A root speaks of no later block, so without it a liar that never opens its root would send each wallet in use to the monitors at every block. A provider that signs no root at all did that too, with one datagram to each monitor, until [relays brought the root](last-sure-block.md#the-second-step).
An honest builder does not, since its own root has the new blocks.

A monitor can't start from the release's pin. The tables that later merge across the pinned block need the pinned entries, and no host serves those whole. It therefore keeps what a provider does, at 12.6 KB for each of the lab's blocks.

## Without monitors

The wallet reads the blocks, as 0.6.0 did, but now also [for a provider that has joined or returned](bugs/newcomer-has-the-chain-read-whole.md). Three outside reproductions pull against each other there. One wants a total within 250 s of a return after 1,100 blocks. Two allow a quarter of 500 or 1,500 blocks in about as long.
No rule by counts of blocks passes them all, and the harm is in bytes anyway. So the wallet has a ration of 0.25 MB that doubles each minute: a build of four minutes costs it 2 MB, and a night is allowed after about ten.

One provider can start that in every wallet at once, so it must not reach the honest providers:

- Nobody dials a provider for such a block. It comes down from the 16 members of each, in the lane of 0.5 MB/s that visitors' blocks had.
- Relays fetch old blocks on a budget apart from the tables', and give them half of their cache at most.

## What failed

- The first ration began after a minute for any gap, and read blocks beside a builder that needed ten. Blocks that were never whole now wait for the build first.
- The last 16 blocks of a long gap became a short gap, whose wait of a minute a provider could restart by lapsing. A gap that has been begun is now read to its end.
- A wallet asked for a block only those who had signed a root over it. Beside an honest builder, those are the liars.

## Measured

With real processes, three providers and no monitors, the return after 1,100 small blocks had its total in 60 s, where 0.6.0 had none after 250 s. The provider that keeps lapsing held it for 59 s. A rebuild of 220 s cost each wallet 2.6 MB of 22.9.

A second run had 4,000 small blocks, three providers, three monitors and twelve wallets, all on loopback, and upgraded the servers from 0.6.0.
One monitor was stopped three times in mid-build, twice by a kill, and took its blocks from providers. One had a full node, and one a full disk. All three had their index within 21 s, and the last saved it once it had room.
Beside a provider that had just begun to rebuild, every total was right. It took 5.5 to 6.2 s after an absence of 300 blocks, 0.2 s after a new block, 7.7 s after a fork of 40 and 4.7 s in a restore.

`storm-wake` in the model, with 1,000 nodes and three seeds, has no provider without a root and did not change. Figures are seconds.

| | Before | After |
|---|---|---|
| A night, median | 2.13, 2.21, 2.16 | 2.24, 2.16, 2.19 |
| The slowest of 50 on cable | 3.2, 7.1, 7.2 | 6.2, 5.2, 3.0 |
| Both totals at an outage's first block, median | 1.90, 1.83, 1.92 | 1.92, 1.87, 1.92 |
| The same, 99th percentile | 3.09, 2.88, 3.26 | 3.34, 3.02, 3.15 |

## What is left

- Without two monitors that have their index, [nothing ends the wait](bugs/older-blocks-wait-for-monitors.md) for a provider that lacks the blocks before the genesis. Release 0.6.0 read those after 28 hours, at 300 GB.
- Relays' budgets give one wallet about 190 MB and then 32 KB/s, so a gap of over a day is slower than 0.6.0 was on an idle network.
- Monitors open no tables. If no provider has signed their root, as when every honest one is building, the wallet reads the blocks or waits.
