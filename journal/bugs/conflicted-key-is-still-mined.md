# conflicted-key-is-still-mined: another copy's version of a conflicted order was mined beside the new order

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::an_order_that_is_placed_anew_ends_the_key_of_the_one_that_failed`
- **Found by:** a model that tested restored and copied wallets

Two copies signed one order. One version read `conflicted` while the other waited in the mempool, so the owner ordered anew and paid twice.

**Cause.** The two versions spent different coins, to each of which the key had passed.

**Fix.** A key [stays with its coin](../idempotency-keys.md#why-the-key-stays-with-its-coin). If an order fails by another input, the next preview names its coin.
