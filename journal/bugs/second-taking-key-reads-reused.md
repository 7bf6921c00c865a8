# second-taking-key-reads-reused: the key of an offer's second taking got `key_reused` at another fee rate

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/orders.rs::the_key_of_an_offers_second_taking_holds_at_any_fee_rate`
- **Found by:** a model that checked a record of clients' calls

**Cause.** A preview's key holds at any fee rate only if it names a coin, and the preview of an offer that is already taken names none.

**Fix.** A preview's key that has given the purchase of an offer gives it again for that offer, at any fee rate.
