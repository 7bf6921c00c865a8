# order-cancel-overpays-its-preview: cancelling a limit order pays seven times the agreed fee

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellation_pays_what_its_preview_said_and_not_for_a_cheap_payment_that_waits`
- **Found by:** a model that checked a load's record against the promises

The preview said 47,200 units, and the cancellations paid 350,122. One of them spent the change of a cheap list, and made up that list's fee.

**Cause.** The preview planned each lot alone, on the same coin. Nothing bounded the sum of what was then signed in turn.

**Fix.** The preview is the cancellation's own run with blank signatures, and `agreed` bounds the sum of that run. A cancellation also passes over a coin whose cheap parent would more than double its fee, if another coin will do. [The design](../cancelling-orders.md) has the options.

**Cost.** A preview or a cancellation that signs anything copies the wallet's transactions in memory once.
