# receive-token-reads-balance-as-change: a receive token reads the balance as change

- **State:** fixed
- **Test:** `tests/market/bounds.rs::a_look_up_of_the_wallets_own_payment_shows_no_change`
- **Found by:** a tester of 0.7.0

A look-up of the shop's own refund showed its change, which was its whole balance.

**Cause.** The reply listed the outputs on all of the wallet's keys.

**Fixed.** It lists only addresses that payers are given, and in the wallet's own transactions only customers' deposit addresses.
