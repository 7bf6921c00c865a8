# lost-cancellation-kills-later-payment: after a fork the wallet resent a replacement that had lost, and evicted a later payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_replacement_that_has_lost_does_not_evict_a_later_payment_after_a_fork`
- **Found by:** a model that tested the wallet

Rivals were ranked by when they were signed. They are now ranked by when they were last signed or mined, so a version that has been in a block stands until its owner says otherwise.

The case passes, with and without its trigger.
