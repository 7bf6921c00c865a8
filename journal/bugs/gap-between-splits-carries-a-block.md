# gap-between-splits-carries-a-block: a short gap between two splits got an invalid branch confirmed

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::no_gap_between_two_splits_carries_a_branch`
- **Found by:** a model that followed up leads on real nodes

Three of seven providers signed again in a gap of 0.3 s that met none of the node's dials. At 10 s the node was synced on their branch.

**Cause.** A backer's statement counted for a call to the missing providers that came up to 1.4 s later.

**Fix.** Only an answer to the [roll call](../standing-noes.md#the-roll-call) counts, and that call dials the missing providers in the same instant.
