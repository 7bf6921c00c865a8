# replaced-deposit-frees-unpaid-address: a fork gives two payers the same fresh address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](../one-payer-per-address.md) any more
- **Found by:** a model that tested the wallet

**Cause.** One block freed an address. A fork with another version of that payment then freed it again.

**Fix.** Only a final payment frees an address.

**Cost.** Once all 500 are out, a paid address comes back six blocks later.
