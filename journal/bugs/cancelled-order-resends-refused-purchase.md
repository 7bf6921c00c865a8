# cancelled-order-resends-refused-purchase: a cancelled limit order buys later, because the wallet keeps sending a refused swap

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancelled_order_does_not_send_its_refused_purchase_again`
- **Found by:** a model that tested the market

Full nodes refused an order's purchase of a lot, and the owner cancelled the order with nothing traded. It bought 100 KST once fees had fallen.

**Cause.** The cancellation covered refused live swaps, but not refused purchases of lots.

**Fix.** The cancellation covers every complete swap that the order does not count as traded.

**Cost.** Cancelling such a purchase takes a transaction and its fee, since providers hold the signed swap.
