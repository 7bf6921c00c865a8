# late-remined-payment-announced-reorged: a plain payment that a new chain held far above the old tip was announced as `reorged`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_payment_that_the_new_chain_holds_far_above_the_old_tip_is_not_announced_as_removed`
- **Found by:** a model that checked a record of clients' requests

A laptop slept through a fork whose new chain mined a payment or a deposit again 20 blocks later. The item had a `reorged` event and then a `final` one, at the same block.

The replay looked plain txids up among the wallet's own only within 12 blocks of the wallet's tip, or while something was unconfirmed, as [an earlier fix](kept-deposit-is-announced-reorged.md) had it.
No block was skipped, so the history did not wait for the search either. The replay now looks them up in every block.

**The cost** is one lookup for each plain txid of a catch-up that comes without run proofs. It was not measured.
