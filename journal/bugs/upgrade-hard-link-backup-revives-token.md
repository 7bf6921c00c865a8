# upgrade-hard-link-backup-revives-token: hard links from before an upgrade pass for the original

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::hard_links_from_before_an_upgrade_are_a_copy_once_the_folder_has_moved_on`
- **Found by:** a model that tried to break a fix

A folder of 0.7.0 was saved with `cp -al`. The owner upgraded, revoked a token, and later put the saved folder in the live one's place. The token worked again, and the wallet did not open as a copy.

**Cause.** A marker was voided only if it named its folder, so that a clone which is tried out would not spoil the original. The markers of 0.7.0 name none.

**Fix.** Whichever of the two writes first voids the shared marker. If that is the clone, the live folder opens as a copy once, which is the safe mistake.
