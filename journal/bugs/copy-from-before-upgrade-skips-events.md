# copy-from-before-upgrade-skips-events: a folder that an earlier release wrote is not seen to be a copy

- **State:** no fix possible
- **Test:** None. A test can't tell the two worlds below apart either
- **Found by:** a model that tested the fixes

A folder was copied under 7457b59, and put back after the upgrade. A resumed stream then missed events, as in [put-back-folder-skips-events](put-back-folder-skips-events.md), whose marker that release did not write.

In one world the owner moves the folder to a new laptop and upgrades there. In the other it has upgraded once before, and puts the copy back. The files and their times are the same.
In the first a stream must resume, since event numbers survive an upgrade. To give every upgraded wallet new numbers would end every program's stream once, for the sake of the second.
