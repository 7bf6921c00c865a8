# reused-address-merges-two-payers: the 501st customer gets the first one's address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`
- **Found by:** a model that reviewed the wallet

An exchange kept its customers' names in its own database. A paid address without a label went to the next customer, and the first one's next deposit was credited to that one.

**Fix.** [A fresh address is never given twice](../one-payer-per-address.md).
