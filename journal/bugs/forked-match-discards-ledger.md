# forked-match-discards-ledger: a fork of one block made a much later restart discard a sound ledger

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_node_that_is_past_the_next_release_goes_on_from_its_own_snapshot`
- **Found by:** a model that tested the checks of a release

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node at block 500 matched a new release at 300, and a fork then replaced block 500. After a clean restart at 2001, the node resumed at 300. No balance was wrong.

The fix of [fork-revives-unvouched-entries](fork-revives-unvouched-entries.md) noted a match at the newest snapshot, although the store compares the first snapshot at or above the release.
The fork voided the note, and by the next start the log lacked the blocks for another comparison.

The comparison now returns its block, and the note names that one. A fork that replaces this block too leaves the node no snapshot above the release, so it goes back to the release itself or below it.
