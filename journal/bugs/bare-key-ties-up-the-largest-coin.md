# bare-key-ties-up-the-largest-coin: a small order with a bare key takes the coin that a larger one needs

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_small_order_with_a_bare_key_leaves_the_coin_that_a_large_preview_needs`
- **Found by:** a model that tried to break a fix

A wallet has an old coin of 10 and a newer one of 1. A small order with a bare key spends the 10, and the wallet then acts as if it had one coin.
After a `take`, a payment of 5 waits for a block. An earlier preview's key expires, and cancelling the small order stops a later one. Nothing is lost or paid twice.

**Cause.** Such an order [spends the oldest coin](disk-image-pays-bare-key-twice.md), whatever its size.

A signer's second PSBT went stale too, so a watch-only wallet no longer follows the rule. No fix has been tried for the rest. A choice by size changes with each deposit, and a disk image knows nothing of later previews, so either would pay twice again.

## Second reading

The argument holds for a choice among all coins. A choice by size among the older ones fails too, since a later deposit ages into that set. But the rule itself is a trade: it ends previews' keys in plain use, and guards only some of a disk image's repeats.
