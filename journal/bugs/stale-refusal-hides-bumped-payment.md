# stale-refusal-hides-bumped-payment: a bumped payment in the mempool counted in no balance until the next block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_bumped_payment_is_pending_once_its_parcel_has_brought_its_refused_ancestors_back`
- **Found by:** the wallet's random tests, in 1 of 312 fresh runs

A fork removed an offer's cancellation and two payments that rested on it, and full mempools refused them. The floor fell, and the last payment was bumped. Its parcel brought all of them back.
The wallet still took the cancellation for refused, so `pending` left out both payments.

**Cause.** A verdict is only of a parcel's last transaction, and the others were sent again only at the next block.

**Fix.** When providers accept a transaction, the wallet sends its refused ancestors again, and so gets new verdicts.
