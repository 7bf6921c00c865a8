# remade-cancellation-kills-later-payment: an acknowledged payment is never sent, because the wallet signs a rival to it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_cancellation_is_not_made_again_over_a_later_payment_that_has_its_coin`, `crates/wallet/tests/trading/refused_swaps.rs::a_refused_swap_is_not_cancelled_over_a_later_payment_that_is_refused_too`
- **Found by:** a model that tested the wallet

Under a high fee floor, providers refused a purchase and then its cancellation, so its coin was spendable. A payment took that coin and read `pending`, but was never sent, and ended `conflicted`.

The payment had superseded the cancellation. The wallet took that for a lost cancellation and signed another over the same coin, which superseded the payment in turn.
A later order that has taken one of an item's coins now counts as racing that item, so nothing is signed over it.

The cancellation of a stalled swap had the same fault, if providers refused the later payment too. The wallet now leaves the swap to that payment, which it sends again with each block.
