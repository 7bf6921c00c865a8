# unsent-rival-hides-a-refused-payment: `pending` leaves out a payment because of a rival that nobody sends

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_refused_payment_is_pending_if_its_only_rival_rests_on_what_the_wallet_has_given_up`
- **Found by:** the wallet's random tests, on a fresh seed

A fork revived an offer's opening and its cancellation, whose coin a later payment had taken. Providers refused that payment for its fee rate. The cancellation was no longer sent, so it had no refusal,
and it outranked the payment. Neither counted in `pending`, although the payment would be mined once fees fell.

A rival now ranks low if the wallet has given up any of its ancestors, and not only if it has given up the rival itself. A first guess, to look at the ancestors' refusals, failed: they are not sent either.
