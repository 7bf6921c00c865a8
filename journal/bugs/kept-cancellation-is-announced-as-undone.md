# kept-cancellation-is-announced-as-undone: a fork that keeps a cancellation announces `cancelling`, and then `cancelled` again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_cancellation_that_an_unread_fork_has_kept_has_no_event`, `crates/wallet/tests/trading/figures/forks.rs::a_rival_that_an_unread_fork_has_kept_causes_no_event`
- **Found by:** a model that tested the wallet's figures

The wallet did not read the fork's blocks, since the node was off or the fork was deep. The fork kept a cancellation and removed another transaction. The cancelled item
got two needless events, and the first named the old tip, at which the cancellation is mined.

A history that stayed on the old chain held only its `confirmed` and `final` items there. `Wallet::old_outcome` now holds `cancelled` and `conflicted` ones too, and leaves out
what providers refuse on the new chain. The case failed on `litecoind` before, and passes now.

If the fork has removed the cancellation, the item's `cancelling` event now waits for the search. The cancellation is sent again at once, as before, and nothing could be signed until the search anyway.
