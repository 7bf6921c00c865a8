# discarded-payment-confirms-corrected-one: a payment reads `final` to a payee who got nothing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::the_key_of_a_discarded_order_stays_bound_to_its_terms_and_its_coin`
- **Found by:** a model that tested the wallet

A signed order was discarded, and its bare key ordered a payment to another payee. The first was mined, and the second read `final`.

**Cause.** Discarding freed the key, and a shared tag made two transactions one order whatever they paid.

**Fix.** A key stays bound to its action and its coin once its PSBTs are given out. Versions must also pay the same.

**Cost.** A corrected order needs a new key.
