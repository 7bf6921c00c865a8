# follower-cancels-unasked: a copy that only follows a wallet replaces its cancellation after a fork

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_copy_does_not_replace_a_cancellation_that_a_fork_has_put_back_in_the_mempool`
- **Found by:** a model that tested the wallet

A one-block fork put an offer's cancellation back in the mempool, with a payment on top. A restored copy that had been given no order signed a dearer cancellation, which evicted both.

The copy had the cancellation from the chain without its signatures, so it could not send it, and took it for lost. It now signs that very transaction again. The txid is the same, so nothing is
replaced and no other fee is paid. It signs a new one only if that transaction can't be mined.
