# stat-error-lets-create-replace-keys: a failed `stat` lets `wallet create` replace the keys

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_wallet_is_made_or_replaced_exactly_if_the_reply_says_so_and_no_keys_are_lost`
- **Found by:** a model that tested the operators' tools

The folder seemed to have no wallet, so a new one was written over both copies of the keys. The cause and the fix are those of [stat-error-destroys-journal-segment](stat-error-destroys-journal-segment.md).
The test fails each file operation in turn, with EIO, ENOSPC and EMFILE.

The case that first showed it passes, with its trigger and without.
