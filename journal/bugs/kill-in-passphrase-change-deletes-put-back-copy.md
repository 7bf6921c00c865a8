# kill-in-passphrase-change-deletes-put-back-copy: a copy that is put back after a kill in a change of passphrase is deleted

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/passphrases.rs::a_crash_at_any_step_of_a_change_deletes_no_copy_that_is_then_put_back`
- **Found by:** a tester who tried to break a fix

The node was killed between the new segment and the marker's rename, and the owner then moved an earlier copy back. Only the new passphrase opened, and the copy's files were deleted.

**Cause.** They look like what the crash left, and `wallet-rewriting` is still there.

**Fix.** `wallet-rewriting` lists the files that the change replaces, each with its time of birth and its id. A start deletes files with the old passphrase only if they are those very files. Any others become orphans, which `wallet info` names.

A copy that is written into the old files, as by `cp`, can't be told from them, and neither can any copy on a file system without times of birth. Its seed is still in the wallet, under the new passphrase.
