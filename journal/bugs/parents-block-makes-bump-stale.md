# parents-block-makes-bump-stale: A block with a payment's parent makes the signed bump stale

- **State:** open
- **Test:** `tests/open-bugs/parents-block-makes-bump-stale.py`
- **Found by:** a model that tested the wallet

No fix has been tried.

- **Promise:** X8.
- **Steps:** A watch-only wallet pays at rate 2, and then from its change at rate 10. A bump of the second payment to 15 goes to the signer. A block has only the first payment. Submit the bump.
- **Got:** `stale_psbt`: "a replacement needs a fee rate of at least 19.17". The full node would take that very transaction.
- **How often:** 3 of 3. After an empty block it is placed.
- **Cause:** `crates/wallet/src/outside/stale.rs:49` plans the bump anew at its named rate, which no longer includes what it pays for the parent.
