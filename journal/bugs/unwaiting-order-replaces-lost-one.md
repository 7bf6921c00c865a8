# unwaiting-order-replaces-lost-one: an order that does not go by providers' lists can replace another copy's payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`, and the others in that file
- **Found by:** a model that fixed [the rest of the bug](unkeyed-payment-replaces-lost-order.md)

Another copy's keyed payment is unmined, and this copy has not been given its key. An order of this copy can take its coin at a higher fee, although other coins are free. Nothing is paid twice.

**Cause.** Only a bare key waited for providers' lists, and `migrate` ignored them.
A model that tested the fixes for keys showed it on real nodes: a woken laptop's payment replaced its copy's rent.

**Fix.** Providers [refuse the conflict](copy-replaces-acknowledged-payment.md), so no order has to wait. That bug says what remains.
