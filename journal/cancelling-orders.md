# Cancelling an order of several transactions

A limit order's cancellation takes up to one transaction for each part. Each uses the coins that the earlier ones have left, so plans that are made apart tell neither the sum nor whether all can be signed.

## Planning it whole

| Option | Verdict |
|---|---|
| Plan each part alone, and add up | This was the first design. All parts chose the same coin, so the order overpaid or failed halfway |
| Plan on a list of made-up coins, as a market order's preview does | It serves a sale's preview, whose swaps do not exist yet. It was not built for cancellations, which also depend on rivals, evictions and chain limits in the wallet's graph |
| Undo each record | Not built. Every kind of record would need an inverse that stays right |
| Carry the order out, and go back to a checkpoint | The second design. Each preview copied the wallet's transactions and items, and the checkpoint once missed a field |
| Plan each part beside the earlier ones | Chosen. The `Canceller` notes what those spend, evict and leave as change, which is all that a later part needs of the view |

Replacements are planned first, so that no child rests on what they evict. If the chain has no room for a child of each lot, the first unmined opening is replaced, where it used to be the first without room.
The cancellations that are kept for the other outcome are steps of the same series, so the preview's sum is of the very transactions that are signed. For eight lots the replacement pays 4,823 units, and the kept ones 2,848.

## Keeping the wish

A signed cancellation used to be the only record that the owner wanted an item ended. A part that had failed or was sold needed no transaction, so it had no record, and a fork reopened it.

A flag on the order would have needed its own pass to act on it. The wish is saved on each part instead. A part that comes back then reads as an item whose cancellation was lost, and the existing code ends it, also in a locked wallet.

## Wrong guesses

- One rate was meant to do for all parts. A reserve pays less and a replacement must pay more, so the rate is now only what each part aims at.
- The first version of the replacement in a full chain fell back on a child when the named rate was too low. The unit test passed, and only a warning in the run on real full nodes showed that seven cancellations had to wait for a block.
