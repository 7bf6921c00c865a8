# snapshot-after-damage-is-lost: a node with damaged files calls a snapshot complete, and does not resume from it

- **State:** open
- **Test:** `lab/model/tests/model.rs::a_snapshot_that_a_node_calls_complete_after_damage_outlasts_a_crash`
- **Found by:** `lab faults`, in one of 50,400 fresh runs. a42652a4 fails the same seed

All of a node's ledger files are corrupted. It opens at block 253 all the same, goes back to its snapshot at 209, and catches up. After a kill it starts from the genesis. No balance is wrong.

The cause is not confirmed. Pages are checked only as they are read, so that snapshot probably rested on a damaged page that nothing had read yet.
