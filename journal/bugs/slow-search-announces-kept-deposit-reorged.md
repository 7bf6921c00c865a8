# slow-search-announces-kept-deposit-reorged: with slow providers, a fork that removes one deposit has the others announced as `reorged` too

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::slow_providers_cause_no_event_for_what_an_unread_fork_has_kept_beside_what_it_removed`
- **Found by:** the model that fixed [deep-fork-announces-kept-deposit-reorged](deep-fork-announces-kept-deposit-reorged.md)

It takes a fork whose blocks the wallet did not read, a transaction that the first provider to be searched does not show, and half of those that answer being over 5 s slower. The history can't stay on the old chain, where a
removed deposit is `final`, and can't go to the new tip before most have been searched. So it falls to the fork, where none of those transactions is mined. Each kept one is confirmed again when the search ends.

Staying on the old chain would let slow liars keep a removed deposit `final`, which is worse. By reading, a wallet that is rescanning or being restored from a backup sends the same events, since its history is never held.
