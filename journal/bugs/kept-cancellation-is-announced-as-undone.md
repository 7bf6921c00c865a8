# kept-cancellation-is-announced-as-undone: a fork that keeps a cancellation announces `cancelling`, and then `cancelled` again

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::a_cancellation_that_an_unread_fork_has_kept_has_no_event`
- **Found by:** a model that tested the wallet's figures

The wallet did not read the fork's blocks, since the node was off or the fork was deep. The fork kept a cancellation and removed another transaction. The cancelled item
got two needless events, and the first names the old tip, at which the cancellation is mined. The item ends in the right state.

While the history stays on the old chain, `Wallet::old_deal` holds only `confirmed` and `final` items there. It should hold `cancelled` and `conflicted` ones too.
No fix has been tried.
