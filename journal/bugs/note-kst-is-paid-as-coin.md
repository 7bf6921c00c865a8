# note-kst-is-paid-as-coin: a row with the note `KST` was paid in base coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_unit_beside_the_amounts_is_never_passed_over`
- **Found by:** a model that tried to break a fix

`COIN_ADDRESS,5,KST` under `address,amount,note` paid 5 coins.

**Cause.** A note was checked for other units, but not for the two assets' own names.

**Fix.** A note may not be an asset's name. Brackets in a title may hold nothing else, so `Amounts (zł)` is refused too.
