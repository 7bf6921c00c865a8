# unwaiting-order-replaces-lost-one: an order that does not go by providers' lists can replace another copy's payment

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_migration_leaves_out_what_another_copy_is_paying_with`. `a_wallet_spares_the_coin_of_a_payment_that_was_made_just_after_it_asked` is expected to fail
- **Found by:** a model that fixed [the rest of the bug](unkeyed-payment-replaces-lost-order.md)

Another copy's keyed payment is unmined, and this copy has not been given its key. An order of this copy can take its coin at a higher fee, although other coins are free. Nothing is paid twice.

**Cause.** Only a bare key waited for providers' lists, and `migrate` ignored them.
A model that tested the fixes for keys showed it on real nodes: a woken laptop's payment replaced its copy's rent.

**Fix.** This was filed as having no fix, though waiting had not been tried. Every wallet now [asks before it chooses coins](copy-replaces-acknowledged-payment.md), and a migration leaves out the coins that most providers list.

**What remains.** That bug's remainder is this one's too. Besides, a cancellation and a maker's fill ask for no new lists, since a wait could lose their race.

## Second reading

The argument holds only as far as [that bug's](copy-replaces-acknowledged-payment.md#second-reading). A maker could ask for lists in the background while it quotes, which narrows its gap with no wait. That is untried.
