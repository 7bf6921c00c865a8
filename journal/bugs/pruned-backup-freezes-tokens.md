# pruned-backup-freezes-tokens: a coin that was spent in pruned blocks sinks a token payment and each of its cancellations

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_backups_coin_that_was_spent_in_pruned_blocks_ties_up_no_tokens`
- **Found by:** a model that tested restores on real nodes

A restored backup listed a coin whose spend no provider could show. The wallet preferred it to a newer deposit, and every cancellation took it back again, so the tokens beside it could never move.

Coin from before a gap is now chosen last, and a cancellation leaves it out if its other inputs are enough. It still counts as `spendable`, since it is mostly unspent and may be all that the wallet has. The total stays unknown.
