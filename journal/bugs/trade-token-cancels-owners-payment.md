# trade-token-cancels-owners-payment: a trade token cancels the owner's payment

- **State:** fixed
- **Test:** `tests/market/bounds.rs::a_trade_token_cannot_agree_to_stop_a_payment`
- **Found by:** a tester of 0.7.0

A bot passed back a preview's `agreed`. Its cancellation replaced an opening, and with it the owner's payment from that change.

**Cause.** Only the named item had to be a trade.

**Fixed.** Every item that the plan would stop must be a trade too.
