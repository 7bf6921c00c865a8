# dead-deposit-leaves-offer-uncancellable: no command could end an offer whose cancellation was paid from a dead deposit

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::an_offer_is_cancelled_anew_if_the_fee_came_from_a_deposit_whose_parent_has_lost`
- **Found by:** models that tested the wallet and a record of requests

A cancellation counted as lost only once it was proven dead. It now also does while it rests on something doubtful that the offer does not rest on, and the node then makes another.

The case passes, with and without its trigger. The wallet now also prefers a final coin for the fee, which hides the case's trigger. The case passed before that was added, and the test's seller has no final coin.
