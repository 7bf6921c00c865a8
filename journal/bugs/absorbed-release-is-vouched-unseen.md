# absorbed-release-is-vouched-unseen: a false release is noted as vouched for, though nobody compared its entries

- **State:** fixed
- **Test:** `crates/store/tests/store/format.rs::a_ledger_that_names_no_origin_is_not_taken_for_a_release_below_its_tables`, `crates/provider/tests/together/release/corrections.rs::a_fork_below_a_release_takes_a_node_back_to_the_true_ledger_that_it_overtook`, `tests/snapshot.rs::build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release`
- **Found by:** a model that reviewed the fix of spare-snapshot-revives-false-ledger

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node of 5b2e521 had a true ledger, and upgraded with a false release that lay below its oldest table. The providers vouched for its entries. After damage to that table it fell back on the release, and confirmed 999 KST for 777 without asking anybody.

**Cause.** Tables of earlier releases name no origin. The store guessed from the height at which they began that they had absorbed the pinned release, and the node noted that guess as a match.

**Fix.** Such a ledger is kept, and matches nothing. The providers' votes are noted for its own origin, so the release is checked anew if the node ever moves onto it.
A dispute over it is settled by a replay to a recent block, since rebuilding the release says nothing of it.
