# News

## The problem

A lot sold while the laptop slept, and the only sign was a grey line below the fold. A stop paused bids without a word.

## One source for every way of being told

The page, the commands and the owner's program all read `Wallet::news`, which compares each item's state at the reader's place in the events with its state now. So a block that is undone and mined again in one night is no news, and `final` does not repeat `confirmed`.

| Option | Why not |
|---|---|
| Items with a time after the last visit | A deposit's time is its block's, which may be before the visit on which the search had yet to find it. It also misses what a fork undoes |
| The raw events | A maker makes one at each new price, and every reader would have to sort them again |
| A record in the wallet's file for the place | Losing the place costs only a repeat, and the wallet's file would gain a synced write for each click |
| The place in the browser | It belongs to a port and not to a wallet, and the command line would not share it |

The owner's own payments and market orders are no news unless they fail or stick. Otherwise the banner would come a minute after every click.

A trial beside `litecoind` changed three notices. "Another transaction has spent the coins of the purchase" read like a theft when a rival had only taken the offer. A stuck cancellation was called a stuck sale, with no remedy.
And nothing told that a reorganisation had revived a failed purchase, whose owner may have ordered again.

A hidden tab asks for the news every 10 s, and for nothing else. A long poll would be prompter, but a browser has six connections for a host, so six tabs would block the seventh.
That call does not count as attention, since 200,000 forgotten tabs would keep 200,000 searches prompt.

## Unmined payments

They are not shown as on their way. Providers' full nodes have no index of the mempool by address, so each provider would have to read every unmined transaction and keep one. And a trader who opens the Receive form would hand its address to most of the 14 providers, again every few seconds.
That is neither cheap nor private, and it saves one block. A payer's txid can still be [looked up](shops.md#unmined-payments).
