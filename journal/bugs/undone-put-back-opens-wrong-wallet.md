# undone-put-back-opens-wrong-wallet: a put-back that was undone before a start opened the wrong wallet

- **State:** no fix possible
- **Test:** `crates/store/tests/journal_put_back.rs::a_put_back_that_is_undone_before_a_start_does_not_open`. `nor_does_one_that_a_copy_which_lost_its_note_has_undone` is expected to fail
- **Found by:** a model that tried to break a fix

An empty wallet's folder was copied over a funded one by mistake, and a saved copy of the funded one over that. The node opened the empty wallet, and set the other aside.

**Cause.** `cp` keeps the birth of a file that it overwrites, so only the empty wallet's marker counted as a copy.

**Fix.** The saved copy brings its [note of the newest segment](../two-journals.md), so the node names both journals and opens neither. A first fix compared the markers' times of change, which Windows and `rsync` defeat.

Release 0.5.0 wrote no note, and `rsync` can undo a put-back without changing a file. So the node also names both journals if 0.5.0 was the last to write the folder's own,
or if a copy with no note brings a wallet that this folder has replaced. `nor_does_one_that_a_copy_from_the_last_release_has_undone` and `a_mirror_from_the_last_release_does_not_bring_back_the_journal_that_was_replaced` test those.

A marker used to claim a note even if a full disk had refused that. It no longer does, and each write tries the note again. The node also names both journals if the note is damaged, as when the copy's disk was full.
`nor_does_one_that_is_undone_by_a_folder_which_once_failed_to_write` and `nor_does_one_that_a_copy_with_a_damaged_note_has_undone` test those.

**Cost.** In those four cases an owner who did mean the put-back must move the other journal's files away.

**What remains.** The saved copy has every file but its note. Copying it back then changes no byte, and with `rsync` no time either, so the folder is the same as after a put-back that was meant. That one is promised to open.
The wrong journal opens, the other is set aside whole, and another put-back opens it.

A second reader upheld that argument.
