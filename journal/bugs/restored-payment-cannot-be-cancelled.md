# restored-payment-cannot-be-cancelled: a restored wallet can't cancel the lost file's payment after a fork has dropped it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/dropped.rs::a_dropped_order_of_a_lost_copy_is_not_sent_and_can_be_cancelled`
- **Found by:** a model that checked a record of clients' requests

A restored wallet, or an older folder, found the lost file's payment in a block, and a fork then dropped that payment. The item read `reorged` for good, and `cancel` refused it. A new payment took another coin, so both
could be mined. Token transfers and purchases fared the same. The cause was that `cancel` accepted only the transactions that this file had signed.

It now accepts any transaction that spends the wallet's outputs. The cancellation reads its token amounts from the ledger, outbids the dropped transaction if the values of all its inputs are known, and names the lost file's
later orders that it stops. Its change waits for a block, since it may still lose. If providers turn out to lack a dropped opening of an offer, a second `cancel` replaces that opening. The first does so if no other coin can pay the fee, or if the offer's amount is unknown.

The wallet neither sends such an order again nor raises its fee, because the lost file may have called it `cancelled` on another chain. The item says so in `paused`.

A purchase's fee is unknown to a restored wallet, which never saw the seller's input. If the purchase is back in a mempool, providers may refuse the first cancellation, and the owner must name a higher rate.
