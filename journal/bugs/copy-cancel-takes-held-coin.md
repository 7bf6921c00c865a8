# copy-cancel-takes-held-coin: a restored backup pays for an offer's cancellation with the coin of an order that it has called placed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_its_order_is_not_yet_mined`, `crates/wallet/tests/trading/repeats.rs::a_copy_does_not_call_an_order_placed_that_its_own_payment_has_replaced`
- **Found by:** a model that tested the clients

A restored backup refused the key of an unmined rent, which spent its only coin. It then cancelled an offer, took the fee from that coin, and so replaced the rent.

**Cause.** With no free coin, a cancellation takes one that waits only for a block, and that choice ignored the [withheld coins](copy-replaces-parent-of-placed-order.md).

**Fix.** It leaves those out, and so does the choice among the cancellations that were signed ahead.

**The cost.** Such a copy can cancel an offer only once the rent is settled, or it has received other coin.

**Since then.** Withheld coins went with the move to [keys that the chain enforces](../idempotency-keys.md). A copy [may replace such an order](unwaiting-order-replaces-lost-one.md), but no longer calls it placed before it is mined.
