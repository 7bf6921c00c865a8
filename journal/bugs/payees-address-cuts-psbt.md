# payees-address-cuts-psbt: One payee's address makes the signer refuse the node's own PSBT

- **State:** open
- **Test:** `tests/open-bugs/payees-address-cuts-psbt.py`
- **Found by:** a model that tested the wallet

No fix has been tried.

- **Promise:** X4, X12.
- **Steps:** A watch-only wallet orders a list of 51 payees. One has chosen a valid address that contains the bytes `psbt\xff\0`.
- **Got:** `signer sign` says that the PSBT "is damaged or cut short". Nothing says which payee holds the list up.
- **How often:** 3 of 3. With one letter changed it passes.
- **Cause:** `crates/wallet/src/outside/text.rs:49` splits a text at every `cHNidP8`, also within a PSBT.
