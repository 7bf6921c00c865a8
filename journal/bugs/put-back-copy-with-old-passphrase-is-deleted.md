# put-back-copy-with-old-passphrase-is-deleted: a copy that is put back after a change of passphrase is deleted

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/passphrases.rs::a_copy_with_the_old_passphrase_that_is_put_back_is_opened_or_kept_but_never_deleted`
- **Found by:** a tester of 0.7.0

An owner lost the new passphrase and moved an earlier copy back. The node opened the later wallet and deleted the copy's files.

**Cause.** The later journal counted as continuing the copy, whose files then looked like what a crash in the change leaves.

**Fixed.** A copy that was put back with another passphrase opens, and the later files become orphans. Files with another passphrase are deleted only while the empty file `wallet-rewriting` shows that a change is under way, and are otherwise set aside.
