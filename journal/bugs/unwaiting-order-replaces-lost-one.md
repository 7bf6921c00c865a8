# unwaiting-order-replaces-lost-one: an order that does not go by providers' lists can replace another copy's payment

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_migration_leaves_out_what_another_copy_is_paying_with`. `a_previews_key_spares_a_payment_that_a_copy_has_made_since_the_preview` is expected to fail
- **Found by:** a model that fixed [the rest of the bug](unkeyed-payment-replaces-lost-order.md)

Another copy's keyed payment is unmined, and this copy has not been given its key. An order of this copy can take its coin at a higher fee, although other coins are free. Nothing is paid twice.

**Cause.** Only a bare key waited for providers' lists, and `migrate` ignored them.
A model that tested the fixes for keys showed it on real nodes: a woken laptop's payment replaced its copy's rent.

**Fix.** This was filed as having no fix, though waiting had not been tried. Every wallet now [asks before it chooses coins](copy-replaces-acknowledged-payment.md), and a migration leaves out the coins that most providers list.

**What remains.** Only an order that must not wait: one with a preview's key, a cancellation or a maker's fill. [That bug](copy-replaces-acknowledged-payment.md) has the argument.
