# restored-offer-stays-cancelling: a restored wallet could not redo another copy's dropped cancellation

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_restored_wallet_makes_again_the_cancellation_that_a_fork_has_dropped`
- **Found by:** a model that tested the wallet

Only a cancellation that was signed in this file could count as lost, and one from elsewhere was never sent. Any cancellation now calls the offer off, and only one that this wallet can send answers for it.

The case passes, with and without its trigger.
