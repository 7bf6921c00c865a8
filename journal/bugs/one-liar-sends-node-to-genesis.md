# one-liar-sends-node-to-genesis: after a long catch-up by proofs, one liar sends a node back past its last shown block

- **State:** fixed
- **Test:** `crates/store/tests/store/trail.rs::a_long_catch_up_by_proofs_keeps_the_snapshot_before_it_until_they_are_confirmed`, `crates/store/tests/store/trail.rs::a_snapshot_in_the_midst_of_confirmed_proofs_is_verified_after_a_restart`
- **Found by:** a model that tested the core

A node that had shown block 1,019 came back 2,000 blocks later, and caught up by true proofs. One provider of three left its dispute unsettled, and the node replayed everything from the genesis. That breaks the bound of [N30](N30.md).

The node goes back to the snapshot under its last shown block, and the catch-up had merged that snapshot away. The store now merges nothing across the last snapshot that rests on no unconfirmed proof. That costs one more table until the proofs are confirmed.

Two more paths led as far back. A snapshot in the midst of confirmed proofs counted as unconfirmed after a restart, so a confirmation now covers the snapshots under it too.
And plain blocks between the last shown block and the new proofs were undone with them, which they no longer are.
