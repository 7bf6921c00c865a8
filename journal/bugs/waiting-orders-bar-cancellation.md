# waiting-orders-bar-cancellation: With 50 unsigned orders waiting, an offer can't be cancelled

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::an_offer_can_be_cancelled_however_many_orders_wait`
- **Found by:** a model that tested the operators' tools

A watch-only wallet with 50 payments at its signer got 409 when it cancelled an offer.

**Cause.** The limit on unsigned orders kept no room for cancellations.

**Fix.** Each item has room for one unsigned cancellation beyond the limit.
