# disk-image-pays-bare-key-twice: A disk image pays a bare key twice after the full node loses its mempool

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_images_repeats_conflict_with_orders_that_no_provider_shows`. `a_disk_image_that_repeats_only_the_later_of_two_unshown_orders_pays_it_once` is expected to fail
- **Found by:** a model that followed up leads

A payment with the key `rent` reached a miner, and the provider's full node restarted without its mempool. A deposit was mined, an older disk image was put back, and the key was repeated.
The repeat was signed from the new deposit, and the payee was paid twice.

**Cause.** A bare key names no coin, and the usual choice of coins changes with each deposit.

**Fix.** A payment, a list, an offer, the taking of one or a market order's first swap now spends the wallet's oldest free mined coin if it has a bare key. No later deposit changes that, so the repeat conflicts with the lost order.
Several lost orders conflict with their repeats if those come in the same order.

**Cost.** Such an order may need one more input, which costs 58 virtual bytes and links two coins. If its preview lacked the key, an order with `agreed` then gets `changed`.

**What remains.** No provider shows the order, and one of these holds:

- The image repeats a later lost order without the earlier ones, or places another order first at a fee that providers take.
- The lost order found the oldest coin busy or no mined coin free, as the second of two does in a wallet with one coin.
- A fork has changed which coin is oldest, or the oldest coins were too small for an earlier lost order.
- The wallet is watch-only, or the oldest coin would have cost more than `agreed`.
- It is a quote, or a market order's later swap that does not rest on the first.

| Option | Verdict |
|---|---|
| Chain every such order to the change of the one before | Not built. It closes the first case, but allows about 20 orders in a block, none beside an unmined swap, and each cancellation stops all later orders |
| Any other rule that reads the chain | A fork can hide the coin from the image, as [the model](../idempotency-keys.md#the-model) shows |
| Refuse all bare keys | It closes every case, and breaks every program that has keys of its own |

## Second reading

The second case holds, since the image has the same bytes whether or not the order was placed. The first has a cure at a price, and the third is only unbuilt. Neither of those is beyond a fix.
