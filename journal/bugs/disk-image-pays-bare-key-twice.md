# disk-image-pays-bare-key-twice: A disk image pays a bare key twice after the full node loses its mempool

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice`, `tests/open-bugs/disk-image-pays-bare-key-twice.py`
- **Found by:** a model that followed up leads

A payment with the key `rent` reached a miner, and the provider's full node restarted without its mempool. A deposit was mined, an older disk image was put back, and the key was repeated.
The repeat was signed from the new deposit, and the payee was paid twice.

**Cause.** A bare key names no coin, and the choice of coins changes with each deposit.

## A fix that was undone

[Every order with a bare key spent the oldest free coins](../attempts/bare-keys-spend-oldest-coin.patch), so that a repeat conflicted with the lost order. The script passed. The bug stayed for repeats out of turn, for a busy oldest coin and after a fork.

It also broke plain use. An order [cost more than its keyless preview](bare-key-is-changed-for-ever.md), [also on the market](bare-market-order-is-changed-for-ever.md), and [tied up large coins](bare-key-ties-up-the-largest-coin.md).
Falling back to the usual coins then [paid twice](repeat-without-agreed-pays-twice.md) where 0.5.0 pays once.

| Other option | Verdict |
|---|---|
| Choose every order's coins by age, with or without a key | Not built. Previews and orders would agree, but all would pay for more inputs |
| Chain every such order to the change of the one before | Not built. It allows about 20 orders in a block, none beside an unmined swap, and each cancellation stops all later orders |
| Any other rule that reads the chain | A fork can hide the coin from the image, as [the model](../idempotency-keys.md#the-model) shows |
| Refuse all bare keys | It closes every case, and breaks every program that has keys of its own |

A second reader found only the fork beyond a fix, since the image then has the same bytes whether or not the order was placed.
