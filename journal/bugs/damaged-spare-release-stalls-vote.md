# damaged-spare-release-stalls-vote: a damaged copy of a true release left a node unsynced after a fork below it

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/undoing.rs::a_node_mends_a_spare_release_whose_damage_it_finds_after_a_rollback`
- **Found by:** a model that tested the checks of a release

One bit had flipped in a node's copy of a release that its own tables had absorbed. After a fork below the release, the node stayed in `awaiting_providers` until it was restarted, and never mended the file.

The bug came with the check of a release's own file before each vote. The services kept the mapping of that file from when the ledger was opened, but a rollback makes the store map it anew.
The check marked the old mapping as damaged, so the store found nothing to repair, and each vote failed in the same way.

The ledger's thread now gives the services the store's current mapping after each job. The serving of pieces and the undoing of a release read through it. The vote [has since gone](../signed-releases.md).
