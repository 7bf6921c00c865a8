# remade-cancellation-overtakes-its-evictor: an offer's new cancellation is refused if it overtakes the one that evicts the old

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_cancellation_that_is_made_anew_is_accepted_though_it_overtakes_the_one_that_evicted_the_first`
- **Found by:** a model that tested the wallet

Cancelling a payment evicted an offer's cancellation, and the wallet signed another from other coin. The two went to the providers side by side. In 20 of 75 tries the offer's came first,
was refused as too cheap a replacement, and was not sent again until the next block.

A transaction's parcel now begins with the wallet's earlier transactions that evict its rivals, as it does with its ancestors.
