# read-only-disk-forgets-noes: a node forgets the noes that it heard while its disk took no writes

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/noes.rs::a_new_roster_keeps_the_noes_that_the_disk_lacks`, `crates/node/src/driver/votes.rs::a_folder_that_took_no_writes_has_an_incomplete_record_until_the_next_write`, `crates/node/src/driver/votes.rs::a_mended_disk_passes_its_last_record_for_whole_only_once_the_marker_is_lost`
- **Found by:** a model that tried to break a fix

The data folder went read-only, and the node then heard four of five providers reject a block. A split left it with the backer. It confirmed the block 12 s after a new roster came, or 10 s after a restart on the mended disk.

**Cause.** A new roster made the node read `votes.json` again. The node could neither replace nor rename that file, so the old record passed for a whole one.

**Fixed.** The noes pass to a new roster in memory. A node that can't rename the file leaves a marker in the system's temporary folder, and its next start takes the record for incomplete.
So does one whose very first record could not be written (`so_has_one_whose_very_first_record_could_not_be_written`).

A start also tries to make a file in the data folder, and takes the record for incomplete if it can't (`a_record_in_a_folder_that_still_takes_no_writes_is_not_loaded_as_whole`). So a node whose disk is still broken confirms no uncertified block against the providers that it misses, with or without a marker.
To refuse while it runs would add nothing, since its notes are then in memory.

**What remains** is a disk that is mended and has lost its marker, or a crash between a note and its write. The block that the node then shows is uncertified, and its replies say so. The last test is of that limit.

## Why no fix is possible

A node could distrust its record after every unclean stop. A second reader upheld this argument against that.

In one world the power failed at some instant, and the node restarts beside one honest provider with a valid block. In the other its disk stopped taking writes at that instant, it heard the noes, and it restarts beside the backer.
The disk and every later byte are the same. No earlier write can mark the second world, since the first has made it too.

The first world has no conflict, and the node has no sign of one, so promise 2 applies in full. The cure would break it for 102 blocks after every crash while half of the roster is out of reach, as `a_node_that_has_lost_its_record_takes_the_unheard_to_have_said_no` shows.
An unreadable record differs in being evidence of a loss. Without any, the node knows what one that was off would know, which is [K13](K13.md). It corrects itself on hearing any honest provider.

**Verdict.** A reader who wrote none of the new rule upheld the argument. A copy of the notes at a provider or a relay would not help, since the split that hides the dissenters hides that copy too.
A crash just after a note has the bytes of a crash just before it, however soon the note is written.
