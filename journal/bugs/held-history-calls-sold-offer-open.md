# held-history-calls-sold-offer-open: a history that is held at the node's own block calls a sold offer open

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::an_offer_that_the_ledger_lacks_is_not_open_in_a_history_that_is_held_at_the_tip`
- **Found by:** the wallet's random tests, on fresh seeds

A liar hid a sale from a restored wallet, which then restarted and held its history at its tip. A history that was held never asked the ledger whether an offer's tokens were still there, so the offer read `open`.
It now asks whenever the wallet has its entries at the history's block.
