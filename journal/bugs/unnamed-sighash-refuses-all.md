# unnamed-sighash-refuses-all: A PSBT names no signature type, and `SIGHASH_ALL` is then called an alteration

- **State:** open
- **Test:** `tests/open-bugs/unnamed-sighash-refuses-all.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** BIP174 leaves an unnamed type to the signer, and advises `SIGHASH_ALL`. docs/outside-signers.md:85 asks for the default, but the PSBT does not.
- **Steps:** Order a payment in a watch-only wallet. Sign it with `SIGHASH_ALL`, as Bitcoin Core's GUI did before bitcoin-core/gui#850. Submit it.
- **Got:** Kestrel says that the PSBT "was altered", and that "SIGHASH_DEFAULT was asked for". The full node would take the transaction.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** crates/wallet/src/outside/signatures.rs:60-61. journal/outside-signers.md leaves this type out by choice, for one byte of fee.
