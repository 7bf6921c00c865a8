# refused-cancellation-unbalances-pending: `pending` and an item's fee disagree after a refused cancellation

- **State:** not a bug
- **Test:** `crates/wallet/tests/trading/random_payments.rs::pending_fits_the_items_if_a_payment_of_a_removed_deposit_cannot_be_cancelled`
- **Found by:** the wallet's random tests, on a fresh seed

A payment of 2,700 with a fee of 600 spent all of a deposit of 3,300 that a fork had removed. A full node that replaces nothing refused its cancellation. The item read `cancelling` with the payment's fee, and `pending` was 0.

The wallet was right. The mempool held the deposit and the payment, and the two cancel out. The test's sum counted that item's fee, but neither its amount nor the deposit, because it passed over every item that is `cancelling`.

The sum now counts such a payment if providers have taken it and have refused its cancellation. It must still match to the unit.
A first version also wanted the mempool to hold the payment. That failed on a fresh seed in which the mempool forgot it afterwards, which the wallet can't know until the next block.
A second also counted a payment that says it is stuck, or that lists no fee because its parent is lost. The wallet rightly expects no such payment, and the sum passes over it as it always did.
