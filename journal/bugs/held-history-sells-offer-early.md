# held-history-sells-offer-early: a history that is held calls an offer sold, and then `reorged` with no event

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::an_offer_that_is_found_in_a_held_history_is_not_sold_there_by_a_later_block`
- **Found by:** the wallet's random tests, on fresh seeds

A copy of a wallet found an offer's opening below the block at which its history was held, after a replay had shown the sale above it. An item that ends above that block keeps its last state, and a new item had none.
So it was announced `confirmed`, and from then on read `reorged`. Such an offer now starts as `signed`.
