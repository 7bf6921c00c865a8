# old-passphrase-still-opens-data-folder: the old passphrase still opens a file in the data folder

- **State:** fixed
- **Test:** `tests/market/seeds.rs::a_restore_that_found_nothing_can_be_tried_again_and_its_keys_are_kept`, `crates/wallet/tests/trading/passphrases.rs::a_change_leaves_no_file_aside_with_the_old_passphrase_and_removes_no_other_seed`
- **Found by:** a tester of 0.7.0

After a mistyped extension was mended and a passphrase was set, `replaced-TIME.backup` gave the wallet's words with no passphrase.

**Cause.** The change rewrote only the journal.

**Fixed.** It first reseals each replaced wallet that the old passphrase opens, and deletes the unused files that have the wallet's own seal. An orphan may hold orders that the journal lacks, so the change is refused until the owner has moved one with that seal away. An orphan from before an earlier change has another seal, and stays under the notice that names it.

The script that showed the bug needs [a patch](../attempts/old-passphrase-still-opens-data-folder.patch), since the backup now asks for a passphrase.
