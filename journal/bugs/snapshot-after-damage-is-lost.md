# snapshot-after-damage-is-lost: a node with damaged files calls a snapshot complete, and does not resume from it

- **State:** fixed
- **Test:** `lab/model/tests/model.rs::a_snapshot_that_a_node_calls_complete_after_damage_outlasts_a_crash`, `crates/store/tests/store/damage.rs::a_snapshot_that_the_store_goes_back_to_has_no_unread_damage`
- **Found by:** `lab faults`, in one of 50,400 fresh runs. a42652a4 fails the same seed

All of a node's ledger files are corrupted. It opens at block 253 all the same, goes back to its snapshot at 209, and catches up. After a kill it starts from the genesis. No balance is wrong.

**Cause.** Pages are checked as they are read. A read found the damage above 209, and the store fell back to the tables below it, whose own damage lay in a page that nothing had read. The node named 209 as its snapshot, and caught up on top of it.
The seed's trace confirms this: once those pages are checked, the same fall-back passes over 209 and goes to the genesis.

**Fix.** The store checks the unread pages of any snapshot that it goes back to: after damage, a fork or a false proof, and when a fetched release brings old tables back. So a node with several damaged files also replays only once.

A fork that leaves the newest snapshot standing checks nothing, and neither does a start. Checking at every start would make each trader wait for the whole ledger to be read. A fork below the newest snapshot can cost one such pass, whose time was not measured.
Leaving unchecked snapshots out of the status was weighed too. That would have ended the false claim, and kept the wasted replay.
