# taken-fee-coin-holds-cancellation: an offer stays open while another copy's order has the coin of its cancellation

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::a_cancellation_whose_coin_another_copy_has_taken_is_signed_anew_from_the_next_coin`
- **Found by:** a model that reviewed a fix. No release had it

Providers let no cancellation replace another copy's payment. If that payment had the coin for the cancellation's fee, the offer could be taken until the payment was mined or dropped.

**Fix.** Such a cancellation [counts as lost](../reconcile.md), and the next one leaves its coins alone.
