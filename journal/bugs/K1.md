# K1: a copy whose search was behind gave too high a `spendable`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_receipt_is_not_counted_as_spendable_before_the_spends_beside_it_are_searched`
- **Found by:** a model that wrote the audit

A replay shows receipts at once, and only the search shows another copy's plain payments. `spendable` counted the first without the second, and so
gave more than the wallet ever held.

Coin that a transaction above the total's block has brought, and all that descends from it, now counts as `waiting`. Orders may still spend it, since
a stalling provider must not stop payments. So `spendable` can be less than an order can use.
