# stat-error-destroys-journal-segment: a failed `stat` makes the node delete a segment of the journal

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::files_that_cannot_be_examined_are_not_taken_for_missing_ones`
- **Found by:** a model that tested the operators' tools

The listing of a folder left out any file that it could not examine. The journal then took that segment's number, and making the new file unlinked the old one, with an acknowledged order in it.

Such a file is now listed, and reading it is an error unless its twin is whole. A new segment takes a number that no file has, and a fold removes a file only once it has read it and holds its records.

The case that first showed it passes, with its trigger and without.
