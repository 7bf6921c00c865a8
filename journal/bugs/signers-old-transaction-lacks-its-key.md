# signers-old-transaction-lacks-its-key: a bare key did not give the item of a transaction that its signer had sent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_bare_key_gives_the_item_of_a_signers_transaction_that_was_never_tied_to_it`
- **Found by:** a model that read the code

A signer sent an order itself, and it was mined under release 0.5.0, or after the order was discarded. A repeat of its bare key got `key_used_elsewhere`. Nothing was paid twice.

**Cause.** The key was tied to the item only when a waiting order's transaction was first seen.

**Fix.** A repeat looks for the transaction that was last given out under its key. A first fix missed the check of new keys, which a node makes before that. The test uses a discarded order, and no folder of 0.5.0.

The first fix failed on real nodes, where the key was refused before it was looked up. A model that tried to break it showed that, and another saw its script pass after the second fix.
