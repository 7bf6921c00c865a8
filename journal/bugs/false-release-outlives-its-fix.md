# false-release-outlives-its-fix: a node goes on from a false release after it is given the corrected one

- **State:** fixed
- **Test:** `crates/store/tests/store/false_release.rs::a_ledger_that_the_corrected_release_refutes_is_discarded`, `crates/provider/tests/together/release/audits.rs::a_node_that_found_its_snapshot_false_leaves_that_ledger_whatever_is_pinned_next`
- **Found by:** a model that tested the operators' tools

Given the corrected snapshot, a node resumed from its own tables, which descended from the false one, and confirmed 0 KST for 777.

A start took the stack with the most work, and compared only its block hash with the release's. Tables don't record their descent once they have absorbed a release, so three signs now discard them:
a verdict against an earlier release, another ledger hash at the pinned block, and an earlier release that the pinned one takes back. The last is needed because the ledger hash does not cover every entry ([N8](N8.md)).
A ledger that was replayed from the genesis without proofs wins instead, or one false release would wipe the archives that can expose it.

The first attempt removed only the stack that disagreed. The false release then stayed as the fallback for a deep reorganisation, so now every stack that does not stand on the pinned release goes.
Files go from the bottom up, and the test cuts the power at each step.

It costs a replay from the release. Going back to an older release on the same branch now costs that too. Providers always fetch a release that did not come with them, since they can't compare without it.

The case that first showed it passes, with its trigger and without.
