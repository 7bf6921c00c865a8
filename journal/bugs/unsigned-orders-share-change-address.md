# unsigned-orders-share-change-address: Orders that wait for an outside signer share one change address

- **State:** open
- **Test:** `tests/open-bugs/unsigned-orders-share-change-address.py`
- **Found by:** a model that checked a record of clients' calls

No fix has been tried.

**Promise:** W34 (keys are handed out in order, and repeat only after 500).

**Steps:** No fault. A new watch-only wallet has three coins. Order three payments, and take them to the signer together, as docs/outside-signers.md suggests. Submit them.

**Got:** All three pay their change to the same address. Anyone who reads the chain can link three payments that share no input. Signed one at a time, they use three addresses.

**How often:** Every run.

**Cause:** `crates/wallet/src/outside/mod.rs:85` saves an unsigned order without issuing its keys, and `draft.rs:178` gives the same next key until a transaction is signed.
