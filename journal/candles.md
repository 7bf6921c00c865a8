# Candles

## The problem

The chart was the last 500 swaps. At 141 swaps a block they spanned four blocks, and the API reached back 1,440 blocks at most. Traders want days and months.
A lite node starts from a release's snapshot, which has no swaps, and keeps only a few days of blocks. A wake and a block must not get dearer.

## When blocks are read

| Option | At a block | At a wake | Why not |
|---|---|---|---|
| Sum each block as it is applied | A pass over its transactions, on the ledger's thread | The same for every missed block, before the balance shows | It adds to the wait, also for those who never look |
| The same, but skip a catch-up and read that later | The same | Nothing | It needs the reader of the next option as well |
| Read the log when somebody looks (chosen) | Nothing | Nothing | Blocks that leave the log unseen, after four to six days, are never verified |

Only the last was built. Providers use the same reader: a caller's question is their look, and their full node stands behind their log. So a provider that upgrades fills in two years by itself, newest first, with no migration.

## Pages

A candle for each block would be a million for two years. Candles by time alone can't be taken back after a fork, and don't say which blocks they cover.
So a *page* sums 100 blocks, and names the last. One header then shows whether it is on the chain, after a fork, a crash or a folder that was put back alike, and no undo data exists. A fork costs reading its page again.
A page has a candle for each minute, and after three days for each hour.

Blocks' times are out of order, so a page keeps its candles in the chain's order, and a gap's times are taken from its first 11 and last 120 headers. A candle that any gap may touch is unknown as a whole.

## Blocks that the node lacks

The node asks for the candles of exactly the heights that it lacks, and adds its own. Asking by time would have been simpler, but today's candle of a new install is partly each, and would have had to be fetched again at every block.
A question names its last block, so its answer never goes stale.

One provider's word is enough to draw, since it is shaded, named and used for nothing else. Asking two and comparing would double the load, and would leave a hole whenever one is still reading. Hearsay is not saved, so a liar's lasts until the next start.

A run proof hides no token transaction. Its blocks count as verified if the node's own ledger was made from the same transactions, since providers have then agreed with the result.

## Costs

From `cargo bench -p kestrel-market --bench prices`, but built with the tests' profile, on two cores of a busy server. The chain has a million blocks and 100 million made-up swaps.

| | |
|---|---|
| The file | 2.3 MB; 7 ms to encode and 13 ms to decode |
| The first look after a block, or after a fork | 3.5 ms, apart from decoding the blocks |
| The ticker, or a day of quarter hours | 0.7 ms |
| 730 days | 2.4 ms; a provider's answer has 36 KB |
| 105 weeks, which is the page's longest range | 1.9 ms; 5 KB |

## What is not solved

A transfer in the shape of a swap counts even if it moves nothing, because only the ledger at that block could tell. So volume can be made up for a fee, as it also can by trading with oneself.
The first chart clamped its scale at 1.5 times the candles' means, and one absurd swap still squeezed half a year into a third of the height. The scale now leaves such a price out.
