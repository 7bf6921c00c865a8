# undone-put-back-opens-wrong-wallet: a put-back that was undone before a start opened the wrong wallet

- **State:** open
- **Test:** `crates/store/tests/journal_put_back.rs::a_put_back_that_is_undone_before_a_start_does_not_open`. `nor_does_one_that_a_copy_from_the_last_release_has_undone` is expected to fail
- **Found by:** a model that tried to break a fix

An empty wallet's folder was copied over a funded one by mistake, and a saved copy of the funded one over that. The node opened the empty wallet, and set the other aside.

**Cause.** `cp` keeps the birth of a file that it overwrites, so only the empty wallet's marker counted as a copy.

**Fix.** The saved copy brings its [note of the newest segment](../two-journals.md), so the node names both journals and opens neither. A first fix compared the markers' times of change, which Windows and `rsync` defeat.

**What remains.** Copies that 0.5.0 wrote have no note. If the saved copy, or a mirror's stale marker, is that old, the wrong journal opens. The other is set aside whole, and another put-back opens it.
