# payees-address-cuts-psbt: One payee's address makes the signer refuse the node's own PSBT

- **State:** fixed
- **Test:** `crates/wallet/src/keys/psbts.rs::a_payees_script_may_hold_the_bytes_that_a_psbt_starts_with`
- **Found by:** a model that tested the wallet

**Cause.** A text was split wherever a PSBT's first letters stood, also within a PSBT.

**Fix.** The reader goes through the text once. It reads whatever starts first, a PSBT or a finished transaction, and goes on from its end.
