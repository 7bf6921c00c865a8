# vouched-node-falls-back-on-false-release: a node that loses its tables confirms a release that it never compared

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_node_that_loses_its_tables_falls_back_on_no_unsigned_release`
- **Found by:** a model that tested the cross-check

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node with a true ledger installed a release that had the right ledger hash and one wrong entry. It stayed on its own tables, and the providers vouched for those.
Then it lost its tables, fell back on the release, and confirmed 999 KST for 777 without asking anybody.

**Cause.** The note `audit-PIN.vouched` is named after the release, though only the node's own entries were compared. By the code, damage while the node runs, dropped run proofs and a deep reorganisation can move it onto the release in the same way.

**Fix.** The note is now written only for a ledger that [matches the release](later-release-leaves-providers-false.md), so it holds for both.
A ledger from the genesis earns no note and needs none. The node's hold applies to each view whose origin has not been checked, so it takes effect at the moment of any move onto one.

**The cost.** A lite node whose true ledger descends from an earlier release gives it up for a false one, and then confirms nothing until that is corrected.
