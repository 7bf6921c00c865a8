# Finding base coin

## The problem

Bundles prove that no *marked* transaction is hidden. Base-coin deposits, plain spends of token outputs and everything before a restore
are outside that proof. The wallet must find them with one honest provider among 14, without fetching whole blocks.

This entry describes the first design. Filters now serve only the newest blocks, and [lookups](wallet-lookups.md) have replaced the tags, the limit of 128 blocks
and the restore by filters. [Annexes](home-blocks.md#the-wallets-search) have replaced the signed digests.

## Sizes

Measured on two Bitcoin blocks.

| Block | Whole | Filter | Making it | Transactions for one 12-bit tag | Their proofs |
|---|---|---|---|---|---|
| 702861 | 1,382 KB | 17.2 KB | 15 ms | 1.6 | 37 KB |
| 481829 | 998 KB | 13.8 KB | 10 ms | 1.3 | 15 KB |

The proofs are larger than expected: a transaction with hundreds of inputs has hundreds of tags, so it comes back for many of them.

## Choices

**Outpoints, not the spent scripts of BIP158.** A provider can then build a filter from the block alone, and a buyer can watch a seller's
outpoint. Only taproot scripts go in, since the wallet has no others. Each item says whether its transaction is marked, so the wallet's own
swaps, which it has read in the bundle, cause no fetch.

**A union, not a vote.** Neutrino's way is to compare filters, fetch the block when they differ, and ban the liar. That settles the filter
but not the answer to a request for proofs, which can omit too. Here every provider gives a 16-byte hash for each filter, each distinct
filter is fetched once, and every provider is asked for the proofs that its own filter promises. Proven transactions are pooled. A liar
costs at most its own filter's bytes, and nobody needs to be convicted.

**A place for each provider.** With one shared position, an honest provider that is away for a minute lets the liars hide a deposit for
good. So each has its own, and one that returns is searched from where it left off. The balance's block waits 5 s for the slowest, since
waiting longer would let one liar freeze it, and the reply counts the providers that were not heard.

**A limit on the lead.** That wait was not enough for a long search. A liar that claims empty filters has nothing to send, so it reached
the tip at once, and 5 s later the restore was over. Honest providers that were 10,000 blocks behind it were then moved up, and what lay in
between was lost. Waiting for whoever makes progress would let a slow liar hold a restore for ever. So no provider is searched more than
128 blocks past the balance's block. By arithmetic a liar can then make a million blocks take 11 to 22 hours, and an honest provider needs
up to 3.3 Mbit/s to keep pace. One that is slower only falls behind, since blocks are dropped only from a provider that is failing, and
only if most have searched them.

**Tags, not whole blocks.** Fetching the block would hide which transaction matched, at 30 to 70 times the bytes of one answer, and the
providers' lines are the scarce thing. A tag hides little, and the guide says so.

## Sparing the providers

Every wallet asked every provider for each block's hash. By arithmetic, 200,000 active wallets would make 3,200 visits a second at each
provider, which is all that it can serve, and idle ones 330.

| Option | Why not |
|---|---|
| The hash in the provider's statement | Every statement would wait 15 ms for the filter, or be signed twice. Changing the signed bytes also voids the evidence that nodes have kept |
| Flood signed hashes among relays | Every relay would handle 14 more messages from each peer just as a block spreads, even where nobody has a wallet |
| Each relay fetches for its own leaves | A fifth of the nodes relay, so it saves at most four fifths |
| Signed hashes, fetched on demand through two relays | Chosen |

A *digest* is a provider's signature over the hashes of a block and its 15 ancestors, so one serves an idle wallet's ten minutes too. All nodes
rank relays by one hash of the address, the block and the provider, and ask their first. That relay does the same once more, and only the second
visits the provider. The questions so gather at a few relays, which change with each block. A relay can't forge a digest. If it withholds one,
the wallet loses 1.5 s of the 5 s that a provider is waited for, and goes to the provider itself.

Measured with `lab run`: 500 nodes that all have an active wallet, a fifth of them relays, and six mean blocks 10 s apart. The count is of all
connections that the 14 providers accepted, for filters too.

| Seed | Visits for each block, before | After |
|---|---|---|
| 11 | 6,778 | 681 to 713 |
| 12 | 6,776 | 679 to 863 |
| 13 | 6,779 | 672 to 811 |

The machine was shared and heavily loaded. The table leaves out the block that funded the wallets, when each also made its first direct visits.

## What did not scale

These figures are arithmetic. The ratio above, at 200,000 active wallets, left about 330 visits a second at each provider.
Filters themselves were held only by relays that had a wallet, and had fetched them already. If every wallet had missed, each provider
would have sent 29 Mbit/s. [Statements now name the filters](home-blocks.md#the-wallets-search), and relays pass those on.

Restores were slow too, because providers kept 4,096 filters in memory and made older ones from their full node on demand. A wallet that is more than
16 blocks behind now uses [an index](wallet-lookups.md).
