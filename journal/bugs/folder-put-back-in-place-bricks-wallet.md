# folder-put-back-in-place-bricks-wallet: a folder that is copied back over itself leaves no usable wallet

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::a_copy_that_is_put_back_opens_whole_and_the_newer_files_are_kept`, `crates/wallet/tests/old_folders.rs::a_folder_that_was_put_back_over_itself_opens_whole`
- **Found by:** a model that tested the operators' tools

The older, shorter first segment replaced the longer one, and the second stayed. The gap in the batches' numbers refused the whole journal.

Each batch now names the one before it, which is version 2 of the journal. Where a segment ends cleanly and the next does not follow from it, the wallet opens as the older copy, and the later files are kept as `.orphan`.
It costs some detection: both copies of a segment that lose exactly their last batches now look the same, and open with a notice where they used to be an error.

The case that first showed it passes, with its trigger and without.
