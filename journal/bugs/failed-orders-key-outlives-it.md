# failed-orders-key-outlives-it: another copy carries out a failed order whose coin is still free

- **State:** open
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_restored_wallet_refuses_the_key_of_a_failed_order_whose_coin_is_still_free`
- **Found by:** a model that extended the exhaustive search of keys

An order fails by an input other than its key's coin, as when another buyer takes the offer. A copy that never saw it and is given its key places it, once.

**Cause.** The failure leaves nothing on the chain that has to do with the key.

**Why no fix is known.** The copy sees the same chain and mempools whether the order was signed and failed, or was never signed. In the second case it must place the order, since that is what a key is for.
The next order in a copy that saw the failure spends the key's coin if it gives that asset, so ordering anew there is safe.

| Option | Verdict |
|---|---|
| Keys expire after some blocks | An order can fail in the first block, so the case stays. A signed transaction does not expire, so the owner who is sent to a new preview may pay twice with a lost order that is still valid |
| Spend the coin as soon as the order fails | Each lost race costs a fee. A wallet that is locked or lost can't do it, and a lost one is why a copy gets the key |
| The key names every input | They don't fit in 200 bytes, and a higher fee or another maker changes them |

None of these has been built.

## Second reading

The argument holds. Tried: providers that remember failed tags. They may never have seen the order, or may hide it, so that only narrows the case. The order is still carried out at most once.

## Third reading

A key promises only "at most once", so a copy could refuse every key of another run that neither its file nor the chain has, unless the request says to place it anyway.
That would refuse the retry that the manual asks for after each restore and each restart. The manual's answer to such a refusal is a new preview, which may name another coin. So a program that follows it would pay twice whenever the lost copy's order is still in a mempool, where today it pays once.
A program that always sets the flag is as exposed as today. It was not built.

## Fourth reading: a refusal that keeps the key's coin

These ways on from the refusal were worked through against `require_verifiable_key` and `fund_for_new_key`. **None was built or run.** Each is followed as a program of 0.7.0 would: after `key_unverifiable` it looks in the history, finds nothing, and takes a new preview.

| The next preview of that order gives | If the lost copy's version is in a mempool | What else it costs |
|---|---|---|
| A new key on the same coin | The two conflict, so providers refuse the new one and the old one is mined. Their tags differ, so the new item reads `conflicted`, and the manual then says to order anew. **That pays twice** | |
| The same key | It is paid once, as today | The refusal must be saved, and a preview at a third copy names another coin and pays twice. An owner who means a second, equal payment gets the first one's key, and pays once for two orders |

In both, a program that has kept the failed order's key goes on to place the order, since the history shows nothing. So the refusal stops only a person who remembers the failure, and it is given after every restart that loses a reply.
A way on that is safe must keep both the coin and the tag, in every copy. That is the same key with a flag, which the third reading has weighed.

## The attempt

[A patch](../attempts/refuse-unseen-keys.patch) refuses a key of another run while its coin is free, and has two tests. The failed order's key is then refused, as intended.

The other test plays a program that follows the manual. Its order is signed, the reply is lost, and no provider shows the transaction. A copy refuses the key, the history lacks the order, and the program takes a new preview, which names a newer coin. A miner then includes the first order too. **The payee was paid twice,** by a disk image, a backup and restored words alike. `a_repeat_shuts_out_an_order_that_no_provider_shows` is the same world on today's rule, and pays once.

So the patch trades an order that is carried out once, at its owner's repeated request, for one that is paid twice. It is not in the product.
