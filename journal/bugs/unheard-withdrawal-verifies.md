# unheard-withdrawal-verifies: `release verify` called a release good that was withdrawn while the node was off

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_release_that_was_withdrawn_while_the_node_was_off_is_not_called_good`
- **Found by:** a model that tested the packages

**Cause.** The command read the stored notices, however old. Only the manual said to start the node first.

**Fix.** It refuses while the folder's node is off, and has a running one [ask the providers](synced-node-verifies-withdrawn-release.md).

**What can't be closed.** A node that hears only liars has the same bytes whether or not a withdrawal exists, and a second reader upheld that. One that hears nobody now refuses, unless providers tell it to upgrade. Notices that expire would need the maintainer's offline key on a schedule, and would only bound the time.
