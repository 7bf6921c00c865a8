# Limit orders, and offers with an end

## The problem

A market order's rest lapsed, and a listing that crossed the book was refused. So "buy 500 at this price" took two orders, and the trader had to work out the second amount while a swap might still be undecided.
Doing those two steps for the trader is not enough, because the order can then be filled twice.

| What happens | Result with a plain quote or offer for the rest |
|---|---|
| An order for 120 loses a lot of 100, and bids for 120. A fork mines the lost swap | 220 |
| A disk image from before the rest was listed goes on with the order | The rest twice |
| A disk image resumes the quote, and lacks a fill that is not yet mined | That fill twice |
| A copy is given a key that names a coin, and the first copy has only posted a quote | The order twice, since the coin is unspent |

## One line of coins

| Option | Verdict |
|---|---|
| The rest descends from the last swap | It cures the first row only. Two copies can spend different outputs of that swap |
| Count the largest version of each lost swap | It cures the first row only, and leaves the order short |
| A restart ends the order and its quote | Safe, but a crash would end every order |
| Move the order's funds to an output of their own first | Safe, and the funds are reserved. It costs a fee and a transaction before the first swap, and a bid is no longer free |
| **Every transaction of the order spends one coin, and then that transaction's change** | Chosen |

A key's line already worked like that for a market order's swaps. Two things are new. The line goes on through the wallet's other payments, since a quote reserves nothing and lasts for a day. And the amount that is left is
read from the path to each coin, so it needs no counter and no record of failures: a restart, an outbid swap and a fork are all "some of the amount is unplaced".
The key names the node's run, as a quote's does, which cures the last row.

The random test has rivals, crashes, failed saves, disk images, repeats and a lying provider. Its miners pick any transactions that were ever sent, and it reads each chain with the token rules alone. Each guard was switched off in turn.

| Switched off | First failing seed | Tokens traded, of 300 |
|---|---|---|
| Fills spend the line's coin, and the gate | 0 | 359 |
| Swaps and lots spend it, and the gate | 0 | 396 |
| A quote is capped by what its path has left, and the gate | 6 | 307 |
| The line ends at another copy's transaction | 15 | 394 |

The test also demands that some orders of each kind get filled. That caught a real fault which all the safety checks passed: a seller's share now brings base coin too, and the maker took that input for spent, so no live sale was ever completed after a swap.
A directed test of a disk image passed even without the line, because both copies chose the same coin. It was removed.

With every guard on, 1,000 seeds passed. In the audit's `limits` run, all seven orders for 600 traded exactly 600 with seed 1, under 77 kills and 8 power cuts. No rule broke in that run, in a second with seed 3, or in `dissent`, whose traders place such orders at random.
None of that showed that [lots waited for a block](bugs/lots-wait-for-a-block.md) in a wallet with several coins, since the order recovered by itself. The first try on the demo did.

## What the line costs

- An order's quote serves one taker at a time, and 21 in a block, where a quote with split stock serves 252. Someone who pays for 21 tiny fills can hold it up for a block.
- Lots rest on the order's swaps. If one of those is replaced while the laptop is shut, the lots go with it.
- A payment that spends the line's coin and leaves no change ends the live rest.

## Lots

Each lot has its own opening, of about 285 virtual bytes. One transaction with four lots would take about 430 in all, by arithmetic, and save 60% of the fees. But the wallet, restores from words and providers all take an opening to have one lot, at output 0, and to belong to one item.
That change was left for later. Lots of 1, 2, 4 and 8 fifteenths would let buyers pick finer amounts, but a crowd draws among lots of equal size, so the lots are equal.

## One thing in the history

Nesting the parts inside one item would have broken every program that sums the history's legs. So the parts stay items, and the order's own item has legs of 0. The page and the command fold them.

## Why market orders still stop

A saved order goes on after a restart or after being outbid, and limit orders do. Saving market orders too would be a few lines, but the released manual promises that a repeat never adds a swap, and tells clients to order again once an item reads `conflicted`.
A client that does so would buy twice. A limit order has an item that stays open, so its client can tell.

The order makes up for failures for an hour. Without a bound, a disk image from the middle of an order would trade months later, for an order whose cancellation left no trace on the chain.

## An offer's end

| Option | Verdict |
|---|---|
| Expiry in the token rules | A swap that is mined late would pay the seller and move no tokens |
| A lock time in blocks | It is exact on the chain, but traders think in hours, and 100 blocks vary by a tenth |
| A lock time six blocks earlier, to make up for the median's lag | It could end the offer early, and short offers at once |
| The ending travels in the listing | Every relay would carry about 230 more bytes for each offer, and anyone could list the offer without it |
| **A lock time in seconds, kept on providers' disks** | Chosen |

The ending pays the offer's whole reserve. A ladder of endings with rising fees would mostly cost a third of that, but needs several for each offer, and was not built.

The wallet sees its ending first in a block, without signatures, just like another copy's transaction. That would have ended its quotes and barred its bare keys, so it recognises the txid.

A provider first dropped every ending that its book lacked once its shelf was full. After a restart the book is empty, so a flood at that moment would have dropped them all. It now drops a sixteenth, with the fewest tokens first.
