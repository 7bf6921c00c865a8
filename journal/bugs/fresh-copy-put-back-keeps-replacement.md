# fresh-copy-put-back-keeps-replacement: a folder that was copied just before its wallet was replaced could not be put back

- **State:** fixed
- **Test:** `crates/store/tests/journal_put_back.rs::a_copy_from_just_before_a_replacement_opens`
- **Found by:** a model that tested the operators' tools and shops

A trader copied the folder, ran `wallet extension`, and put the copy back. The node opened the replacement in silence, and showed 0 of 1,000 KST.

**Cause.** The copy ended in the batch from which the replacement began, so it was taken for what a crash had left over.

**Fix.** A journal is no leftover if its marker came in as a copy, and the folder's note names it or it is too old to have a note.
