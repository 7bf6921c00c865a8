# old-refusal-hides-pending-payment: a payment in the mempool counts in no balance, because its parent was once refused

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_payment_that_the_mempool_holds_is_pending_though_its_parent_was_once_refused`
- **Found by:** the wallet's random tests, on fresh seeds

Providers refused a payment, its owner cancelled it, and one fork mined it all the same. A later payment spent its change, and a second fork put both back in the mempool.
The wallet no longer sends the first payment, so the old refusal stood, and it expected the cancellation instead. `pending` left out both payments.

Among rivals, a transaction now ranks as accepted if providers have accepted a descendant of it.
