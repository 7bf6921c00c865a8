# disk-image-pays-bare-key-twice: A disk image pays a bare key twice after the full node loses its mempool

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`
- **Found by:** a model that followed up leads

A payment with the key `rent` reached a miner, and the provider's full node restarted without its mempool. A deposit was mined, an older disk image was put back, and the key was repeated.
The repeat was signed from the new deposit, and the payee was paid twice.

**Cause.** A bare key names no coin, and the choice of coins changes with each deposit.

**Fix.** A wallet [refuses new bare keys](../no-bare-keys.md), unless its owner has declared that its disk is never copied or rolled back.

In 0.6.0, providers instead kept the tags of what they had relayed, so that a repeat spent its lost order's coin. That failed whenever each provider that had relayed the order lied, was away, had lost its folder, or had had 20,000 newer tags.

No fix is possible while bare keys are taken. `an_image_sees_the_same_whichever_coin_its_unshown_order_has_spent` plays two histories: the order comes before a deposit in one, and after it in the other.
The two lost orders share no coin, and the image has the same file and chain in both. It has the same again if no order was placed, and must then pay.
So only a repeat that spends every coin is safe, and that costs more than its preview and ends every preview's key. After a fork even that fails, since the image may never have seen the coin.

## A fix that was undone

[Every order with a bare key spent the oldest free coins](../attempts/bare-keys-spend-oldest-coin.patch), so that a repeat conflicted with the lost order. The script passed. The bug stayed for repeats out of turn, for a busy oldest coin and after a fork.

It also broke plain use. An order [cost more than its keyless preview](bare-key-is-changed-for-ever.md), [also on the market](bare-market-order-is-changed-for-ever.md), and [tied up large coins](bare-key-ties-up-the-largest-coin.md).
Falling back to the usual coins then [paid twice](repeat-without-agreed-pays-twice.md) where 0.5.0 pays once.

| Other option | Verdict |
|---|---|
| Choose every order's coins by age, with or without a key | Not built. Previews and orders would agree, but all would pay for more inputs |
| Chain every such order to the change of the one before | Not built. It allows about 20 orders in a block, none beside an unmined swap, and each cancellation stops all later orders |
| Any other rule that reads the chain | A fork can hide the coin from the image, as [the model](../idempotency-keys.md#the-model) shows |
| Refuse all bare keys | Taken. It closes every case, and breaks every program that has keys of its own |

**A second reader upholds what remains,** which is a false declaration. The two histories above are the proof, and their test passes.
