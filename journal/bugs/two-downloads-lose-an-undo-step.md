# two-downloads-lose-an-undo-step: two downloads of one undo step spoil each other

- **State:** fixed
- **Test:** `a_step_is_not_begun_again_while_a_download_that_was_given_up_still_writes_it` in `crates/provider/tests/together/release/undo_steps.rs`
- **Found by:** a model that tested the operator's tools

During a deep fork a provider once logged `cannot undo the release ... could not save undo-H.step: No such file`. No figure was wrong, since every step is checked against its pin.

A fork below the release, or a reload, gives up the download that is under way and begins another. The old one's last piece of disk work goes on in its thread, and both use one draft name. So the old one could rename the new one's draft, and the new one then failed. That put off the undoing by 30 s, or left a provider without the later steps for an hour.

A download now holds a lock for as long as it lives, on whichever thread, and the next waits for it. The test stalls the rename across a reload. It failed in 3 of 3 runs without the lock. The fault was not repeated with separate processes.
