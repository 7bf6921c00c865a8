# slow-search-announces-kept-deposit-reorged: with slow providers, a fork that removes one deposit has the others announced as `reorged` too

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::slow_providers_cause_no_event_for_what_an_unread_fork_has_kept_beside_what_it_removed`, `crates/wallet/tests/trading/figures/forks.rs::a_quick_liar_that_the_ledger_belies_takes_no_history_off_the_old_chain`, `crates/wallet/tests/trading/figures/forks.rs::a_rescan_or_a_restored_backup_has_no_event_for_what_an_unread_fork_has_kept`
- **Found by:** the model that fixed [deep-fork-announces-kept-deposit-reorged](deep-fork-announces-kept-deposit-reorged.md)

It took a fork whose blocks the wallet did not read, and had three causes in `Wallet::release_history` and `Wallet::hold_history`.

| Cause | Fix |
|---|---|
| When the first provider had been searched and a transaction was missing, the history fell to the fork until most had been searched. None of the transactions is mined there | It goes to the new tip, and says from where it may be incomplete |
| It did so even if the ledger showed that this provider had hidden a token transaction | It stays on the old chain until the ledger agrees, which takes only the honest provider, or until most have left a gap |
| A rescan or a restore from a backup never held its history | Both hold it on an old chain |

On `litecoind`, a backup from before a fork of 21 blocks gave the false events before, and gives none now. A paused provider did not show the first cause there.

It costs time: during a rescan or a restore, a removed deposit's event waits until the search has come to the new blocks. The history names the old tip meanwhile.

One case can't be removed. In one world a quick, honest provider shows that a plain deposit is gone, and a liar stalls. In the other a quick liar hides a deposit that was kept, and the honest provider is slow.
The wallet gets the same bytes in both. It must give up `final` in the first, so it says `reorged` in both, in a history that is marked incomplete. That state is true in both: the deposit's block was replaced, and it may confirm.
