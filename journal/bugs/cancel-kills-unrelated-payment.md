# cancel-kills-unrelated-payment: cancelling a lost purchase evicts a later payment that has taken its coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::cancelling_a_lost_purchase_does_not_evict_the_payment_that_has_its_coin`
- **Found by:** a model that tested the wallet

Providers refused a purchase, and a payment took its coin. Cancelling the purchase then replaced the payment, and the preview said falsely that the payment could not be mined without the purchase.

A cancellation left such a coin alone only if it had another input. It now always does. If no input is left, `cancel` refuses and names the later item, which already does all that a cancellation could.
