# two-keys-share-one-payment: two copies' equal orders with different keys both read as paid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::equal_orders_that_two_copies_place_with_different_keys_are_two_orders`
- **Found by:** a model that tried to lose money with copied wallets

Two copies each paid one payee the same amount from one coin, with different keys. One payment was mined, and both items read `final`. In the same way an offer took over another copy's opening, and so its lower price.

**Cause.** Versions were recognised without regard to their tags.

**Fix.** Two tagged orders that share no tag are different orders. If either has no key, the chain can't tell it from a higher fee, and the wallet takes them for one order, which never pays twice.
