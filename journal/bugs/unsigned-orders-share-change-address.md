# unsigned-orders-share-change-address: Orders that wait for an outside signer share one change address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::orders_that_wait_together_have_their_own_change_addresses`
- **Found by:** a model that checked a record of clients' calls

**Cause.** Keys counted as used only once a transaction was signed.

**Fix.** An order that waits for its signer uses its keys when it is saved.
