# K19: nobody notices if both copies of the journal lose their last batches

- **State:** open
- **Test:** `crates/store/tests/journal_copies.rs::a_last_batch_that_is_cut_off_both_copies_is_reported`
- **Found by:** a model that read the code

What leaves a trace is now reported: a last batch that is damaged in both copies, and a missing segment.

Both copies cut at the end of a batch are, byte for byte, an older copy of the journal, and that must open. Mined orders come back by the search.
Not tried: a third file that names the last batch. It would catch a loss in the two copies alone, though not one of the whole folder.
