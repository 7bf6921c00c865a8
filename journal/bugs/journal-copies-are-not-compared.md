# journal-copies-are-not-compared: a mirror from another copy of the folder is spliced in

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::twins_from_different_copies_are_refused_until_one_is_moved_away`
- **Found by:** a model that followed up earlier leads

Two batches with one number counted as two copies, whatever their bytes, and the last one read won. An acknowledged payment vanished.

Twins that differ are now an error that names them, and the files are left as they are.

The case that first showed it passes, with its trigger and without.
