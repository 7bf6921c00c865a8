# How the wallet follows the chain

## The problem

A final swap must stay in the history through restarts, rollbacks and a ledger rebuilt from the genesis. But a node applies
blocks that it never shows: a liar's branch, a disputed block, or old blocks again after a repair. It can also skip blocks, when it
starts from a release snapshot or loses power before the wallet has written.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Apply and undo blocks in step with the ledger | A rebuild is a rewind to the genesis, so every final swap would turn `reorged` for hours |
| Queue blocks, and apply them once shown | Catching up applies hundreds before any is shown, so the queue is unbounded or drops the deltas |
| Keep facts, and choose among them | Chosen |

"Block B holds transaction T" is recorded for any applied block and never removed. Only a synced view that has *another* block at
that height takes B off the wallet's chain. Whatever was missed is found again by filters. Token balances are a copy of the ledger's
entries, refreshed by outpoint, so the wallet has no arithmetic of its own that could drift.

The file is a log of such records, one atomic write for each call. The transaction, its item and its idempotency key go in together,
and the outbox opens only after the write. If a write fails, the wallet in memory is thrown away and read again. Keeping it and retrying
would have sent, minutes later, a payment that the trader was told had failed.

## Wrong guesses

- **"A node that shows a lower block is on an ancestor."** The wallet keeps a sparse trail of hashes. A stale fork that parts from it
  between two of them looked like an ancestor, and its blocks could be placed beside the wallet's own. Found by reading, now tested:
  nothing is placed or signed until the node has caught up, and the coin balance falls back to a block that both share.
- **"A block's delta tells all that changed for the wallet."** Not during a restore, when the block was read before the key was
  derived. Each block now notes how many keys there were, and newer keys are read from the ledger again.
- **"An open offer's transaction is its split."** The promise checker took that id for a swap, and failed the demo when the sale
  replaced it. A client would have made the same mistake, so an open offer has no `txid`.
- **"A dead swap can always be proven dead."** A test expected `conflicted` when a fork removes the seller's *parent* transaction. The
  buyer never saw that parent, so it has no proof. The swap stays `pending` or `reorged`, marked as refused, and its coins are freed.
  The test now checks that, and has a further case for a rival that spends the swap's own input.

## Size

`kestrel lab bench wallet`, with 100,000 swaps. The machine was shared and heavily loaded.

The first version read every entry and restated every item after each reorganisation, which took 425 to 690 ms, on a lock that the
ledger's thread needs. Walking both branches to their fork, and restating only what they hold, takes under a millisecond. Blocks now also
queue, up to 16 MB, while a long call such as a CSV export holds the wallet.

Derived public keys are stored, because 200,000 derivations would take several times as long as reading the whole file. Only quotes' old prices are
[compacted](wallet-compaction.md) out of the log, and all else is in memory. That is the next thing to change if wallets grow far past this size.

## Who owns what

`Wallet` had 20 fields that any of its methods could change. They now belong to parts, whose methods keep their own rules.

| Part | Owns |
|---|---|
| `Custody`, `Keychain` | The seed, the private keys while unlocked, and the public keys with their rings |
| `Graph`, `Entries` | Transactions, their blocks and proofs, and the coins that result; the copy of the ledger's entries |
| `Postings`, `Requests`, `Outbox` | Live quotes; idempotency keys; what is to be sent, and providers' verdicts |
| `Activities` | The history's items and events |
| `Search` | How far each provider has been searched |

`Wallet` still has many methods, because most rules read three or four parts: an item's state depends on the graph, the entries, the verdicts and the search. Passing those as a
borrowed context would only give the same object another name. `Graph`'s tables are still open to reading.

## Encryption

Only the seed is encrypted. Encrypting the whole file would stop a locked wallet from following the chain, and a seller must be able
to leave one running. Argon2id took 235 ms at 64 MiB and 28 ms at 8 MiB. A node stretches one passphrase at a time, the cost is a
field of the file, and the empty passphrase costs nothing, so 500 trader nodes fit on one machine.

## Blocks that are replayed ahead of the search

This section and the next three describe release 5b2e521. [A ring of keys](key-ring.md) and [one notion of what a wallet has seen](wallet-coverage.md)
have since replaced most of their mechanisms.

A wallet learns of its transactions in two ways: the node's replay, and a search of filters. After a restore the replay can
be at the tip while the search is years back. Runs that restarted restored wallets found four wrong answers, all from
trusting a reading that was made too early.

| Wrong answer | Cause | Now |
|---|---|---|
| An open offer read as not open, and amounts as 0, until synced | A missing entry was taken for a spent one, though the copy of the ledger was of another block | Such amounts are unknown, and an offer goes by the wallet's own transactions |
| A sale read as a receipt, and a phantom item stayed | Items were made before the wallet knew its own inputs | A transaction that may be its own gets its item when the search reaches it |
| The coin balance stayed short | Change went to keys that only the search led to | The search reads each known transaction again as it passes, and so does each start |

Ignoring the replay during a search would have removed the cause outright. But a rescan would then show a trader's own
final swaps as pending, for hours. A test now replays up to 30 blocks ahead of a search that is stopped at three heights, and
requires the result of an undisturbed restore.

Reading everything again at each start needs no new record and mends existing files. It raised the start of a wallet with
100,000 swaps from 1.7 s to 3.0 s at best, both on a busy machine.

## Transactions that are found out of order

A search that starts too late, or one that a liar leads, shows a transaction without those before it. Items were told apart by
whether all inputs were the wallet's, which such a search can't know. So an open offer became a receipt for good, and its tokens
counted as spendable.

Items can't be removed, since clients hold their ids. Holding every item back until all providers have been searched would let one liar
freeze the history. So the wallet now goes by what a transaction shows by itself. An offer's output is on the offer branch, and a sale has
the price where a cancellation has the tokens. An offer whose end was found first takes over that item. Tests require the history of an
undisturbed restore after every starting height, and after a liar that hides or shows each block in turn.

A second random test runs a copy of a wallet beside the original, and restores, restarts and misleads it. It found two more wrong answers.
With its tokens unknown, a sale whose fee outweighed its price read as a purchase. And a missed block that was replayed once the wallet had
passed it did not count until the next one.

The independent check then showed that the amounts were still wrong *meanwhile*, when only liars had answered: a sale whose token input was
hidden read as a purchase of its change. An input with no known parent can't be told from a stranger's. Waiting for every provider would leave
amounts unknown for as long as one is down, so they wait for most. Change with no input to come from is unknown while any is unheard.

A swap was the last exception, since the other side's inputs are always unknown. After a restore from too late a height, a purchase for
16,500 read as one for 7,500, and the manual only warned of it. Leaving every such swap unknown would punish the usual restore, whose height is right.
Instead the known inputs must account for what the swap's first two outputs show: the price for a buyer, and the tokens for a seller. They must also lie
together at one end, which catches a missing coin smaller than the fee. The tests restore from every height between seven deposits, in seven
orders, and fail without any one of the three conditions.

Found by reading, each with a test:

| Wrong answer | Cause | Now |
|---|---|---|
| A backup missed base coin | A wallet that had handed out no address skipped the search, though another copy had | It skips only what came before its first synced block |
| A backup sold the same tokens again | Its live quotes came back | They are cancelled |
| A cancelled offer was listed again | The cancellation spent the change of a purchase that lost its race | The node cancels again |
| A sold offer read as open after a restart | It was guessed from the transactions found so far | The ledger's answer is saved |
| Tokens that had come to a coin address read as 0, and a void payload as a receipt | The payload was trusted by the key's branch alone | The first is unknown. The second needs a transfer or a recovery to have spent it |

## Keys that no transaction leads to

Each swap uses new keys, and a restore found them by following its transactions with a lookahead of 40. We had written that the KST balance
never depends on the search. The independent check restored a wallet of 45 payments from too late a height, and got 0 for 955. A payment of
1,000,000 read as 4,999,686, since its change went to an unknown key. Liars that hid everything could do the same to a restore from the genesis.
Earlier tests stayed under 40 keys or searched from the start, and the audit played late restores without judging them.

| Option | Verdict |
|---|---|
| Ask the ledger about far keys once, and forget them | It misses emptied keys, so amounts stay wrong, and it misses tokens that come later |
| Call an item unknown when it seems to lack change | An offer's split on an unknown key looks just like a payment |
| Reuse keys in a ring, so that their number is bounded | The only cure with no limit. But an offer is told from a stranger's payment by its key being new, and existing wallets have no ring |
| Search the filters for far keys too | Each key adds false matches to every block |
| **Keep 10,000 far keys on each chain, for all but the filters** | Chosen. The code that reads the ledger and transactions needed no change |

The first four were not built. A wallet that was made here pays nothing for it until it is rescanned.

The next check found that a late restore's base coin could be too *high*: 4,999,652 for 999,338. A replay of blocks below the search's start showed
token transactions and their change, and nothing showed the plain payments that had spent it. Such coin no longer counts. Starting the search
lower by itself would find more, but could cost gigabytes that the trader had chosen not to spend. The check after that found the same
above the start, where the search had passed a transaction on far keys and a replay after a restart showed it. The search now goes back to such a block.

## Blocks that the wallet missed

"Whatever was missed is found again by filters" left a few seconds in which the history stood at the tip without a final transfer. The
independent check saw that twice, each time after a full disk: the failed save threw away the replayed blocks with the wallet, and the wallet that
was read again moved to the tip regardless. A ledger that resumes ahead of the wallet's file does the same with no failed write.

| Option | Verdict |
|---|---|
| Keep the blocks with news until they are saved, up to 16 MB | Chosen. It cures the failed save, but not a crash |
| Save the wallet before each ledger write | A full disk would stop the ledger, and a release snapshot still skips blocks |
| Refuse the history until the search ends | That can take hours, and hides swaps that were already final |
| Note each move over an unobserved block, and say so until most providers are searched | Chosen for the rest |

The note errs on the safe side. The position is saved only now and then, so most restarts raise it until the first search ends.

## Opening faster

A profile showed no single cost but lookups in three large trees, and each coin counted in and out twice. Those maps are now hash tables
that keep the order of insertion, and the coins are sorted once. That cut the time by a factor of about three and a half. What is left is
mostly cache misses.

A saved summary of the state would open faster still, but is a second format that could disagree with the log. Instead the node stopped waiting:
it reads the file while it syncs, and queues the blocks that it applies meanwhile. With 100,000 swaps, a restart on loopback was synced after
2.7 to 4.1 s, and now after 0.10 to 0.23 s, as with no wallet. Calls to the wallet itself still wait for the file.
