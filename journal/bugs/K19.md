# K19: nobody notices if both copies of the journal lose their last batches

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::a_last_batch_that_is_cut_off_both_copies_is_reported`, `crates/store/tests/journal_copies.rs::a_lost_last_segment_and_a_copy_from_the_same_run_are_reported`
- **Found by:** a model that read the code

Both copies cut at the end of a batch were, byte for byte, an older journal, and opened with no notice.

An empty file's name now says which batch was acknowledged last. If the journal lacks that batch, the wallet opens as from a backup: it withdraws its quotes, signs nothing until it has searched, and `wallet info` says so.
That also catches a lost last segment, and a copy from the same run that is put back. A file with fixed name and changing contents lost, since a copy that is put back would overwrite it.
It costs one rename for each write, and a copy of a running node's folder may report that this file has vanished.

A copy that replaces the whole folder is [noticed too](put-back-folder-skips-events.md), since its files are younger than the marker's name says.

A disk that goes back as a whole [can't be noticed](disk-image-forgets-unsent-orders.md).
