# usual-address-is-a-payers: once addresses run out, `receive` gives a labelled payer's

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_labelled_address_is_given_to_nobody_else`
- **Found by:** a model that tested the wallet

**Cause.** With no free key, the newest was given whether or not it had a label.

**Fix.** The one function that hands addresses out never gives a labelled one. `receive` is refused with `no_fresh_address`. With `only`, the other kind's address is empty, so that a shop can still be paid in the kind that is left.
