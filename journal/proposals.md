# An order is a value

## The problem

In 0.6.0 the wallet's own orders had three ways from a plan to a signature: one for the seed, one for an outside signer, and one for a transaction that the signer had sent itself.
Each recorded an order's purpose, payees, offer and key in its own words, and a watch-only order was planned twice, once to learn that the wallet could not sign it.

An order of several transactions was carried out one by one, since each was planned on what the wallet had just recorded. A checkpoint cloned the whole history so that a failure could be undone.
Its preview came from a second planner on made-up coins. An offer's ending was checked only after its opening was signed, and if that failed, the offer was silently left unsigned.

## The design

| Type | Job |
|---|---|
| `Proposal` | Looks up the key, plans and checks. It then gives a preview, or places the order. It borrows the wallet, so nothing changes in between |
| `Series` | The order's transactions, offers and endings, all checked and none signed. Signing it changes nothing in the wallet, and recording it can't fail |
| `Gate` | The check before any signature. It takes the series' earlier transactions as parents |
| `Permit` | Shows that the wallet stands at a current block and is not stopping. One function makes it, and no transaction is signed without it |
| `Overlay` | The coins that the next lot may spend |
| `Clearance`, in `market` | Names the waits for the search, the clocks, the book and a provider, and refuses an order that lacks one. The node and the model both drive it |

An outside signer's order is a series of one step that is saved. When its signatures come back, it is checked again and recorded by the same code.

## Options for planning a later step

| Option | Verdict |
|---|---|
| Record each step, and undo on failure | The old way. Its cost grows with the history, and it had already missed a field of the wallet |
| Give every planner an overlay of the wallet's keys and transactions | About 20 functions read the next change key, and most belong to orders of one transaction |
| Let planners take the next keys as before, and have the series move an output to a free key if an earlier step pays it | Taken. It is one function, and also gives an offer's payout and its ending their keys |

A tag depends only on the coin that it is on, so moving an output leaves it as it was. The nonce is found again.

## Why the permit and the clearance are two

The first plan had one function check the key, the sync, a provider and the book. But the book belongs to `market`, which the wallet must not know, and a cancellation that is signed anew
after a fork must wait for neither a provider nor the book. So the compiler holds every signature to the `Permit`, and the `Clearance` holds the wallet's orders to the rest.

## What is left

The cancellation of a limit order still signs part by part behind a checkpoint. Whether a part needs a cancellation is read from the view after the earlier ones, and a view needs recorded transactions.

Market orders, limit orders and quotes keep their own waits in the node, and do not use `Clearance`. The model's clearance takes a synced node's word for a provider, and sends no nonce.

A market order's preview rehearses its swaps on made-up change, because no maker's share exists yet. A list still finds by a rehearsal how much its first transaction must leave for the others.

## What changed for users

A limit order's own item now has the number after all of its first lots, where it had the one after the first. An offer whose ending would not pass the gate is refused, with nothing signed.
