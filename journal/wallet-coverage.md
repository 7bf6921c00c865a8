# One notion of what a wallet has seen

## The problem

The wallet had five ideas of being complete: the height that any provider had reached, the height that most had, a flag for skipped blocks, a flag for
rescans, and a guess from each transaction's shape. Each reader used another mix. An old folder that replayed 60 swaps skipped no block, so its history
called itself complete, while a different rule held all 60 items back. The CSV asked none of the five. The balance asked only whether a rescan was
running, and so withheld tokens that needed no search, yet summed coin after a late restore as if nothing were missing.

## The fact

`Coverage` says up to which height the wallet has seen everything, and whether there is a gap below it. An input with no known parent is a stranger's
only inside that range. The coin total, the items' amounts and kinds, `incomplete_from`, the CSV and signing all follow from it.

| Whose search completes a block | Verdict |
|---|---|
| Any one provider, after 5 s, as before | A liar that hides everything has nothing to send, so it is always first |
| Every provider | One volunteer's dead machine would stop all trading |
| Most of the roster | One honest provider must be enough when 13 are down or withhold filters |
| **Most of those that answer** | Chosen. A quick minority moves nothing, and a slow minority holds nothing back. Figures have since come to [wait for more](whole-blocks.md) |

A provider stops counting when a search with it fails, and counts again when it moves on. Hearing its heartbeat is not enough, or liars that sign blocks
and withhold filters would keep their majority. The height may step back when providers return, which is right: the wallet then knows less than it had thought.

Liars that are a majority, and quicker than every honest provider, look just like honest ones beside a liar that stalls. They lose their say as soon as a
slower provider proves a payment in a block that they have passed.

While most of the roster is unheard, the wallet is more careful where that stops no trade. What another copy spent keeps unknown amounts, as before.

## A late restore

Nothing on the chain says that a wallet was not in use before the height that its owner gave. The choice below held until [lookups](wallet-lookups.md) made a
whole search cheap. A restore now ignores the height.

| Option | Verdict |
|---|---|
| Believe the height, as other wallets do | The total is wrong whenever the owner's guess is |
| Never give a total unless the search began at the genesis | Always right, but the height that `wallet create` prints would be useless, and a restore would cost 16 GB |
| Search the older blocks in the background | The same 16 GB, and it can't finish beside pruned providers |
| Put the wallet's birthday into its words | It helps no existing wallet, and no other wallet's words |
| **Believe the height only where the chain bears it out** | Chosen |

The searched blocks must begin with a deposit to the first coin address, the ledger must hold no entry from before them, and every transaction of the
wallet's own must have its inputs. What still passes is a wallet whose first address was paid both before and after the height, and whose older coin has
left no other trace.

**Two wrong guesses.** The first was that the first coin address is evidence enough. The tests that restore from every height between seven deposits
gave a sale of 250 as one of 130, because tokens had come before any coin. So the old check that a swap's known inputs add up survives, as evidence of a gap
and no longer as a verdict on one item. The second was found by reading: a late restore gives out the first address again, and its next deposit would have borne out
its own height. Only blocks up to the end of the restore count.

## Signing

Refusing to sign whenever the search lags would refuse for a moment after every block, so the wallet signs up to 128 blocks ahead of it. The random
test then found an old folder with a pending transaction that had long been mined, in blocks that the node had skipped. It called that one's change
spendable, 744 KST where 459 were. The ledger shows such a case, since it has entries that no known transaction made. Signing now waits for the search whenever it does.

The price is that a trader who returns after a night can't sign until the filters are searched, where 5b2e521 signed as soon as the ledger was ready.

## The test

A copy of a wallet runs beside the original. It is restored from words, from late heights and from backups, has old folders put back, skips blocks, is
rescanned, and is outrun by a liar. After each step every figure that it states is held to the chain, which the test reads without the wallet's help.
Only while the liar alone has answered is it held to less: its token balance and its items' token amounts.
It also found that a second rescan, from a later height, dropped the places that the first had yet to search. A rescan now only ever lowers a provider's place.
