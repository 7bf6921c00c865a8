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
| `SwapProposal` | One swap of a market order, with an offer or a maker's share, checked and unsigned. A preview funds the same draft |
| `Clearance`, in `market` | Says what an order must hear, refuses one that lacks any of it, and adds the market's warnings to a preview |
| `Waits`, in `market` | Waits for the clocks, the book, a provider and recent swaps, with no I/O. Every kind of order uses it, in the node and in the model |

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

## Where the waits run

The first `Clearance` only named its waits, and each driver did them. So the node and the model had a version each, and quotes, ladders and limit orders had three more. The model's left out the providers' book and the new statement.

| Option | Verdict |
|---|---|
| Have the other orders name their waits in the same way | Each driver would still do them, and one at a time |
| Place every order inside a turn of `Trading` | A repeat must get its item even when the disk has failed, and no turn runs then |
| **`Trading` does the waits, and hands the clearance back** | It already makes calls to providers and keeps deadlines. A driver only has a statement signed, compares clocks, and reads its own bundles |

A quote is an `Action`, so `Proposal` looks up its key and gives its listings as it does an offer's. A market order's swap has a type of its own beside it: its key belongs to the whole order, and a live one leaves as a PSBT.

A limit order used to dial all providers and ask about a made-up coin before it listed its rest. It now hears one by datagram, as other listings do.

## What is left

A market order's preview funds its swaps with made-up change and a made-up share, because no maker's exists yet, and so does not pass them through the gate. A list still finds by a rehearsal how much its first transaction must leave for the others.

## What changed for users

A limit order's own item now has the number after all of its first lots, where it had the one after the first. An offer whose ending would not pass the gate is refused, with nothing signed.
