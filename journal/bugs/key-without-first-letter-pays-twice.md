# key-without-first-letter-pays-twice: a badly pasted key paid again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_pasted_key_is_the_same_key_and_a_damaged_one_is_refused`
- **Found by:** a model that tested restored and copied wallets

A preview's key that had lost its first letter, or had a word before it, counted as a new bare key.

**Cause.** Only a text that began with `kstkey1` was checked.

**Fix.** A text is refused if it has `kstkey1` anywhere else, or the data of a key whose checksum holds.

**What is left.** A key that has lost more than its prefix is a bare key. Refusing all long Bech32 text would refuse bare keys that are made from addresses or offers.
