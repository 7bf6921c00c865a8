# copy-from-before-upgrade-skips-events: a folder that an earlier release wrote is not seen to be a copy

- **State:** open
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_folder_of_an_earlier_release_gives_out_no_event_number_twice_if_it_is_put_back`
- **Found by:** a model that tested the fixes

A folder was copied under 7457b59, and put back after the upgrade. A resumed stream then missed events, as in [put-back-folder-skips-events](put-back-folder-skips-events.md), whose marker that release did not write.

The node can't tell that from a first upgrade. It could give new numbers to every wallet that has no marker, as an [independent reading](../changed-checks.md) points out.
Every program's stream would then end once with `events_expired`, although the manual says that numbers survive a restart and the audit holds an upgrade to that. It has not been built.
