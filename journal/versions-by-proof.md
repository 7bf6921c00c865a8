# A transaction joins an order by proof

The wallet took a transaction for a version of an order if it looked like one. Strangers can copy looks, and two orders can share them. A version now needs four things:

1. It spends a coin of the wallet under a signature that covers all of it.
2. No chain can hold it beside the order's other versions.
3. It has the order's tag. In 0.6.0 a shape stood in where an earlier release or other software had left none.
4. It pays what the order pays. A bare key's tag does not fix that.

The wallet's records did not change.

| Question | Chosen | Rejected |
|---|---|---|
| The tag of an order with no key | A hash of the node's random run and the order's place | The time or the item's id, which two copies can share |
| Knowing a list's later part with no key | A tag that depends only on the wallet and the change that is spent, beside the key's tag | Equal payments on rival change, which two orders can also have. Dropping the key's tag, after which a copy of 0.5.0 would call the payees unpaid |
| One opening for two prices under a bare key | A second tag, of the price | Another start for the nonce, since a restore reads amounts by the first nonce |
| An order that its signer has sent | Its item is made when the chain shows it, and its signatures are saved by `/signed` | Saving it as signed at once, since the wallet would take it for a swap that lacks a signature |
| A cut preview's key | Its letters, and the keys that the file has used | A marker in the key's tail, which would leave too short a nonce |

The rejected options were weighed on paper only.

## No shapes for payments

Point 3 still let an untagged rival join by its outputs and fee, and [two orders then read as one](bugs/equal-payments-both-read-final.md). That comparison is deleted. The likeness is now worked out when the item is read, as `payee_paid_by`, and never saved.

| What remains | Why |
|---|---|
| An untagged opening of an offer joins a rival with the same lot | A cancellation must hold for every opening, and those of 0.5.0 may have no tag |
| Point 4 | It only keeps transactions apart. A cancellation has its order's tag, and a disk image can use one bare key for two orders |
| The record `Merged` | A list's later part can be found before the part whose change it spends, and has an item by then. Its tag joins it, but only a history that is derived anew could do without the record |
| The record `Unlisted` | Beside a gap, the wallet lists what may be its own offer, so that it can be cancelled. That guess is of an owner, and not of a version |
