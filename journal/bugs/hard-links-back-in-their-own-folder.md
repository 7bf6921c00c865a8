# hard-links-back-in-their-own-folder: hard links that return to their own folder pass for the original

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::hard_links_that_return_to_their_own_folder_are_a_copy`, and `tests/market/revoking.rs::hard_links_that_return_to_their_emptied_folder_revive_no_token`
- **Found by:** the model that fixed hard-link-clone-is-no-copy

A stopped node's folder is cloned with hard links, and the node goes on. The folder is then emptied, and the clone's files are moved or linked into it. The wallet does not open as a copy, with the results of [hard-link-clone-is-no-copy](hard-link-clone-is-no-copy.md). Files that are copied back are noticed, and so is a clone that replaces the folder.

**Cause.** The folder and its files are the very ones that were there before, as with a disk image.

**Fix.** An original whose marker has other links makes a new one at its next write. It removes the old one, and then gives that a length of one byte, which every link shows. A marker that is not empty is a copy. A clone only drops its link, so trying it out spoils nothing.

`api.mark-*` had the same fault, by which such a folder revived a revoked token. It is treated alike, and now names its folder too.

The tests run only on Unix.
