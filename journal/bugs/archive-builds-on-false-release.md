# archive-builds-on-false-release: `snapshot build` on a true ledger copies the last release's false entries

- **State:** fixed
- **Test:** `tests/snapshot.rs::a_node_builds_on_no_release_that_it_only_holds`
- **Found by:** a model that tested the operator's tools

An archive had replayed from the genesis, showed 777 KST, and held a false release only to serve it. `snapshot build` on its folder gave the next release that one's 999 KST, with no warning.

**Cause.** A build goes back to the lowest undo step and replays from there. It took the release's file as its start, because that was nearer than the node's own snapshots. A spare snapshot from an earlier release could serve in the same way.

**Fix.** A build first removes from its copy of the folder every snapshot and release that the node's ledger does not descend from.

**The cost.** A node whose log does not reach back to a start of its own writes fewer undo steps, and says so.
