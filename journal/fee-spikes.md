# Fee spikes

## The problem

A swap that paid the usual rate just before fees rose read `pending` for as long as the spike lasted. Its price went stale, and the other side held a free option. The lab's chain had room for all, so no scenario could show it.

Three things were wrong:

1. Nothing told the owner, unless mempools were so full that they refused the swap.
2. Providers passed on `estimatesmartfee`. That goes by how long mined transactions have waited, so it learns of a spike late (Bitcoin Core's issue 27995). A default `bump` therefore paid a quarter more than the swap, and stayed stuck.
3. A child paid for the wallet's own ancestors, but not for other takers' swaps in the maker's chain.

## What providers name

| Source | Follows a spike | Cost | |
|---|---|---|---|
| `estimatesmartfee` and the mempool's floor | After many blocks, or once mempools overflow | None | As before |
| `getblockstats` of the last two blocks | With the first full block | Two small replies a block | Chosen, beside those |
| `getblocktemplate` | At once | Megabytes of JSON each time, and other arguments on Litecoin | Not built |
| `getrawmempool true` | At once | Tens of megabytes in a spike | Not built |

A block counts only if it is nine tenths full, since the fees in a block with room say nothing of the price of room. The provider takes the 25th percentile and adds one unit, because the call rounds down. A miner that stuffs its own block can raise the default for two blocks, up to the cap.

A swap that is signed between the rise and the first full block still pays the old rate. It is then stuck, which is the second half of the design.

## When an item is stuck

The rule is that two of the node's own blocks have left it out. Comparing its rate with the estimate would report it a block sooner, but most providers could then hide a spike, and a miner's own floor would never show. One block is too few, since a transaction often just misses it.

No new record holds the height of a signature. Each write of the wallet's file already ends with the wallet's position, so a restart reads it from there.

The node does not raise the fee by itself. Its owner agreed to a fee, and a locked wallet could not sign.

## The cap of 100 units stays

| Option | Why not |
|---|---|
| Follow the median up to 2,000 | Most providers may lie, and could cost each order twenty times as much |
| Follow the lowest estimate beyond the cap | That is safe only while an honest provider is heard, and makers' splits and cancellations pay the default unattended |
| Refuse an order when the median is beyond the cap | Most providers could then stop every script |

So a preview warns by the median, and `--yes` refuses a trade only if every provider asks for more.

## Results

`fee-spike` has two tenfold rises, one in mempools that keep the swaps and one in mempools that drop them. Its wait ends when a trader's swaps are mined or have ended, with at most one remedy each. The third block comes after 21 s.

| Run | p99 | Never ended |
|---|---|---|
| Model, 200 nodes, stuck items reported but the default rate left at 2 | Infinite | 4 of 87, and most others ended only with the spike |
| Model, 40 nodes, seven seeds | 21.5 to 22.0 s | 0 of 433 |
| 30 real nodes, which placed 37 bumps and 13 cancellations. Void | 22.3 s | 0 of 64 |
| Model, 40 nodes, rises to 150 and 200 units | 22.0 s | 0 of 66 |
| Model, 40 nodes, four providers down or slow, and every trader also quoting, buying and selling | **31.5 s** | 0 of 61 |

The first row was an accident: the model's traders did not hear the providers' rates. It shows that a report alone mends nothing.
In the last row one trader missed the third block. Its swap was reported in time, but the `bump` was refused for lack of coin: all of that waited in its 15 other stuck swaps.

Beside `litecoind`, with blocks that others had really filled at 20 units, the providers named 21 after one block. Two swaps were stuck after the second, and one default `bump` each had them in the third. One of them rested on another buyer's swap that nobody mended.

## What remains

- A child takes other parties' parents to pay what the wallet's own chain does. If they pay much less, it needs a second `bump`.
- A child needs free coin if the swap's own change is too small, and stuck swaps may hold all of it.
- A live swap that mempools have dropped can only be cancelled. Package relay would bring it back, but Litecoin Core has none.
- A loser of a race stays `pending` and refused until the winner is mined, however long that is stuck.
