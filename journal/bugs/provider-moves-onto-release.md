# provider-moves-onto-release: a start swaps the node's own entries for a release's

- **State:** fixed
- **Test:** `crates/store/tests/store/false_release.rs::a_release_does_not_replace_the_nodes_own_snapshot_at_its_block`
- **Found by:** a model that tested the operator's tools

Three providers had replayed from the genesis, and restarted with a release of the default height that had one wrong entry. All then confirmed 999 KST for 777, and vouched for a new node that did too.

**Cause.** A start took the shortest stack of tables to each block and ledger hash. Where the node had a snapshot at the release's block, the release was shorter, and the node's own tables under it were removed.

**Fix.** A release no longer takes the place of the node's own snapshot, unless that rests on run proofs.

**The cost.** The node keeps its own tables beside the release, as it already did for a release between two of its snapshots.
