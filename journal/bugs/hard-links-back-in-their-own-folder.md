# hard-links-back-in-their-own-folder: hard links that return to their own folder pass for the original

- **State:** open
- **Test:** `crates/store/tests/journal_copies.rs::hard_links_that_return_to_their_own_folder_are_a_copy` is expected to fail
- **Found by:** the model that fixed hard-link-clone-is-no-copy

A stopped node's folder is cloned with hard links, and the node goes on. The folder is then emptied, and the clone's files are moved or linked into it. The wallet does not open as a copy, with the results of [hard-link-clone-is-no-copy](hard-link-clone-is-no-copy.md). Files that are copied back are noticed, and so is a clone that replaces the folder.

**Cause.** The folder and its files are the very ones that were there before, as with a disk image.

**A fix to try.** At its first write, an original whose marker has several links could make itself a new marker, and then write a byte to the shared one.
