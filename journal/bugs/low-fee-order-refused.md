# low-fee-order-refused: any live quote failed an order with a low fee rate

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/orders.rs::a_low_fee_rate_passes_over_only_the_makers_that_want_more`
- **Found by:** a model that checked a record of requests

The choice of rows took a maker with no rate of its own for cheap enough, and the rehearsal then refused every live swap under half the estimate,
whatever its maker wanted. The choice now knows that default, and the rehearsal's rule is gone. A maker whose own estimate is higher is passed over
too, and not hidden.

A change of `least_fee_rate` alone made no event, and so was not listed until the next block. Every change now makes one. The case passes, with its
trigger and without.
