# own-fee-error-hides-book: a buyer's own fee error was blamed on every seller

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/orders.rs::a_fee_that_full_nodes_would_refuse_is_refused_by_the_preview_and_hides_no_seller`
- **Found by:** a model that tested the market

A buyer with a large, cheap, unconfirmed parent named a high fee rate. The preview passed, and the order failed with `no_match`, since full nodes don't relay
such a fee. It hid every row that it tried, so the advised retry found nothing or bought dearer rows.

The rehearsal of a swap left out the check of the fee, and an order takes an error that it does not know for the row's. The rehearsal now makes that check.
No maker has had a say in it, so any error in it ends the order, unless a standing offer is itself at fault.
