# A transaction joins an order by proof

The wallet took a transaction for a version of an order if it looked like one. Strangers can copy looks, and two orders can share them. A version now needs four things:

1. It spends a coin of the wallet under a signature that covers all of it.
2. No chain can hold it beside the order's other versions.
3. It has the order's tag. A shape stands in only where an earlier release or other software has left none.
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
