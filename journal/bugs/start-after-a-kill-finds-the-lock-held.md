# start-after-a-kill-finds-the-lock-held: a start right after a kill can give up on the folder's lock

- **State:** fixed
- **Test:** `a_start_waits_for_a_process_that_takes_a_second_to_end` in `crates/node/src/folder.rs`
- **Found by:** a model that looked for the cause of a rare failure in `tests/deep_reorganisation.rs`

A killed process keeps its folder's lock until the sync that it is in has ended. A start waited only 0.5 s for the lock, and then exited with "another Kestrel process is using". On a loaded machine the slowest of 1,092 kills of a process that synced small files took 0.17 s, and a node syncs far larger ones. A lock that was held for 1 s made the program exit so.

A start now waits 3 s, so the refusal of a true second process takes that long too. Nothing shows that this caused the test's failure, which stays among [the leads](../leads.md).
