# copy-cancel-takes-held-coin: a restored backup pays for an offer's cancellation with the coin of an order that it has called placed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the clients

A restored backup refused the key of an unmined rent, which spent its only coin. It then cancelled an offer, took the fee from that coin, and so replaced the rent.

**Cause.** With no free coin, a cancellation takes one that waits only for a block, and that choice ignored the [withheld coins](copy-replaces-parent-of-placed-order.md).

**Fix.** It leaves those out, and so does the choice among the cancellations that were signed ahead.

**The cost.** Such a copy can cancel an offer only once the rent is settled, or it has received other coin.

**Since then.** Withheld coins went with the move to [keys that the chain enforces](../idempotency-keys.md). A copy [may replace such an order](unwaiting-order-replaces-lost-one.md), but no longer calls it placed before it is mined.
