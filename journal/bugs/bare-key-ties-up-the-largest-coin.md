# bare-key-ties-up-the-largest-coin: a small order with a bare key took the coin that a larger one needed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_small_order_with_a_bare_key_leaves_the_coin_that_a_large_preview_needs`
- **Found by:** a model that tried to break a fix

A wallet had an old coin of 10 and a newer one of 1. A small order spent the 10, so a payment of 5 waited for a block, or its preview's key expired.

It came from the rule that such an order spends the oldest coin, which [was undone](disk-image-pays-bare-key-twice.md#a-fix-that-was-undone).
