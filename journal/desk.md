# A desk: deposit addresses, their feed, and scoped tokens

**The problem.** Customer 501 got `no_fresh_address`. A bot's 153 re-pricings of a ladder of 64 expired the cursor of the program that read deposits. Every program needed the token that spends.

## Deposit addresses

| Option | Why not |
|---|---|
| Larger rings | Every trader would pay for them at each start and search, and their size can never change |
| A gap limit | Customers pay in any order, and copies would count different keys |
| Deposit keys that count in the totals | Words don't hold their number, so a restore would give a lower total as if it were right |
| One key for both assets | It halves the keys. But the wallet tells plain coin from a possible token output by its chain, and coin that came with a token payload would be stranded |
| **Two chains of a stated size, apart from the totals** | Chosen. A sweep costs a fee, which a desk pays anyway |

Both chains are in the tokens' account, where no other wallet looks, and come from that account's public key. So a locked or watch-only wallet can open them.
Opening searches the wallet's whole past. Skipping that for a wallet that is no copy would be wrong after a disk image is put back.

### What they cost

`attempts/desk-timing.py` ran a development build beside `litecoind`, on two shared cores, with 100,000 customers and 4,400 deposits, half of them of KST. Each figure is from one run.

| Step | Time | CPU | Own memory |
|---|---|---|---|
| Before | | | 8 MB |
| Deriving 200,000 keys, outside the wallet's lock | 10.8 s | 21 s | 36 MB |
| Giving out all of them, with labels | 2.1 s | 1.0 s | 53 MB |
| A block with 400 deposits, until the balance has them | 0.15 s | 0.03 s | 60 MB |
| An empty block | 0.06 s | 9 ms | |
| A balance | 3 ms | 2.5 ms | |
| The whole feed of 4,000 rows | 0.07 s | 0.04 s | |
| A start | 0.75 s | 0.74 s | 57 MB |
| A start after 514 blocks | 1.1 s | 1.4 s | 58 MB |
| A sweep of 1,050 outputs | 0.27 s | 0.26 s | |
| A restore from words, with the keys derived again | 13.9 s | 25 s | 51 MB |

The wallet's two files take 13 MB each. That chain's blocks were nearly empty, so its tables were tiny. `lab bench index --blocks 15360 --keys 202500 --coins 4000` gives what such a wallet takes from a provider by sketches and openings:

| Search | 2,500 keys | 202,500 keys |
|---|---|---|
| A night | 40 KB | 1.9 MB |
| A weekend | 139 KB | 7.8 MB |
| A table of 1,920 blocks | | 4.5 MB |
| A table of 15,360 blocks | | 12.8 MB, and 0.7 s of the provider's CPU |

That was the worst gap, together with a copy of all fingerprints for each open table, which left 130 MB after 514 blocks in place of 58.
So a wide wallet now takes each recent block's own table from relays, at 6 MB a night, and asks providers only for its hits' proofs. It shares one sorted list of its fingerprints.
An absence of over 3,840 blocks still needs openings. Two years would take a few hundred megabytes (calculated), so its allowance is ten times a trader's. It skips the blocks before the genesis.

Deriving is the curve's arithmetic, and happens once. A start looks every key up in the ledger. Saving the entries would spare that, but they would then no longer come from the ledger alone.

## The feed

| Option | Why not |
|---|---|
| The history's items after an id | A reorganisation changes an old item |
| A block as the cursor, as in `listsinceblock` | A slow provider may show a deposit below it later |
| Events that never expire | No event tells of a certificate, or of a deposit that moves to another block |
| **A place in the wallet's moves, and a height** | Chosen |

The file already records each time that a transaction joins or leaves the chain, so the feed saves nothing, and takes 12 bytes of memory for each move. Becoming final is no record, so the cursor also has the height up to which its reader has been told of that.
A cursor from another copy fails its hash. The feed then begins again and says so, where the events would refuse.

## Re-pricings

The owner's change of a quote makes no event, and the market wakes by a counter that is not saved. Compaction used to drop only the prices behind expired events, which would now never come. It keeps instead the one price on which each kept event's hash rests.
A mirrored folder told its newer journal by the number of events, so a compaction now notes how many records it has dropped.

## A trade token

Its thief can take the other side of each trade.

| Option | What the thief does |
|---|---|
| Refuse prices far from the book or from recent swaps | Sets those, by trading with itself |
| A band of prices | Sells at its bottom and buys back at its top, until nothing is left |
| A budget of losses against a price | It would hold, but must value every open order and follow forks |
| **Never buy for more than any token sells** | Chosen. Only fees can be burnt, and the history caps those for each day |

The cost is that the owner must issue a new token when the market moves. So tokens are stored and can be revoked. Tokens that carried their own bounds could not be, and two of them would make a band.

## Cancelling while unsynced

A cancellation that adds a coin could outbid more, but the choice of that coin rests on a stale view. One that spends only the offer's output is right on every chain.
It is saved as any other, so no new state follows it: the wallet sends it again once it can, and a sale or a fork is handled as before.

## Changing the passphrase

A later record with the new seed would leave the old one in the file, so the journal is rewritten. A test of every fault showed that a crash then left the old files, and that the next start set them aside for good, seed and all.
The journal now removes files whose first record differs only in its passphrase.
