# copy-from-before-upgrade-skips-events: a folder that an earlier release wrote was not seen to be a copy

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_copy_of_an_earlier_releases_folder_has_other_event_numbers_and_the_original_keeps_its_own`
- **Found by:** a model that tested the fixes

A folder was copied under 7457b59, and put back after the upgrade. A resumed stream then missed events, as in [put-back-folder-skips-events](put-back-folder-skips-events.md), whose marker that release did not write.

The bytes are those of a first upgrade, but the files' times are not. A journal in use has a file that grew after it was made, and a copy has none. So a journal with no marker gets new event numbers
if none of its files was written more than 250 ms after its birth. An upgrade in place keeps its numbers. The test is only a guess, so the copy's quotes stay open.

**The cost.** A stream gets `events_expired` once if the upgrade is made on a copy of the folder, or on a wallet that the earlier release never wrote to for longer than a moment.

**What it can't see** is [K19](K19.md)'s limit. It also misses a copy that drops the times of writing and takes over 250 ms for one file.

| Option | Why not |
|---|---|
| Give new numbers at every upgrade | Every program's stream would end once, although the manual of 7457b59 says that numbers survive a restart |
| Keep the old events, and go on from a new and higher number | That manual says that numbers rise by one, and the audit holds an upgrade to that |

The test replaces one that used a disk with no times, on which no design can tell the two folders apart.
