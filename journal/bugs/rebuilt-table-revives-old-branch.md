# rebuilt-table-revives-old-branch: a start resumes on a branch that the node had left, and drops a newer snapshot

- **State:** fixed
- **Test:** `crates/store/tests/store/orphans.rs::a_replay_that_rebuilds_a_lost_table_does_not_bring_back_the_branch_above_it`, `crates/store/tests/store/orphans.rs::a_late_snapshot_of_a_branch_that_was_left_removes_no_table_in_use`, `crates/store/tests/store/orphans.rs::nor_does_a_disk_that_fails_while_the_new_snapshot_is_written`
- **Found by:** `kestrel lab faults --family long-lead --seed 9600026 --count 1`

A node had snapshots up to height 60 on an invalid branch, lost one table, and resumed from the genesis. It replayed the valid branch, which forks above 30,
and wrote a snapshot at 40. After a power cut it resumed from the old snapshot at 60 and dropped the one at 40, which breaks promise 4.

**Cause.** While the pinned release is missing, a start keeps the tables that stand on nothing. The replay rebuilt the state that they stand on, so they were snapshots again, with more work.
Only a rollback removed such tables, and there was none. A new snapshot removed a rival only if that ended at the same height.

**Fix.** Before a snapshot is written, every table that has another block at its height goes. Tables that agree with it, or that start above it, stay for the release.
A table over that height that can't be read just then goes too, and the snapshot fails if the folder can't be listed or a rival can't be removed. At first any such fault left the rival in place, to win a later start.

That rule alone let a late snapshot of the old branch remove tables in use, after the store had jumped to a release. So every resume now cancels the snapshot under way, as a rollback to a snapshot already did.
