# unnamed-sighash-refuses-all: A PSBT names no signature type, and `SIGHASH_ALL` is then called an alteration

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_signer_may_use_sighash_all_where_the_psbt_names_no_type`
- **Found by:** a model that checked outside systems

**Cause.** The wallet took only the default type, for which it had worked out the fee.

**Fix.** It takes `SIGHASH_ALL` too, unless the further byte brings the fee under one unit for a virtual byte.
