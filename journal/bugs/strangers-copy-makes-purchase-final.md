# strangers-copy-makes-purchase-final: a seller makes a lost purchase read `final`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::a_sellers_copy_of_a_purchase_is_no_version_of_it`
- **Found by:** a model that tested the wallet

A seller outbid a purchase with a transaction that copied its outputs. The buyer's item read `final`.

**Cause.** Only the old transaction had to be the wallet's.

**Fix.** Both must spend a coin of the wallet under a signature that covers the whole transaction.
