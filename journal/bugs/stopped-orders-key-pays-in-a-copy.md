# stopped-orders-key-pays-in-a-copy: a restored wallet paid an order that had read cancelled

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::no_copy_carries_out_an_order_that_was_stopped_with_its_parent`
- **Found by:** a model that tested restored and copied wallets

Two previews named one coin. Cancelling the first order stopped the second, and the owner ordered that anew. After a restore its old key paid again.

**Cause.** The key passed to the change of any transaction that spent its coin, here the cancellation.

**Fix.** A key [stays with its coin](../idempotency-keys.md#why-the-key-stays-with-its-coin), and names an unconfirmed input first, so it ends with that input's parent.
