# true-monitors-hold-honest-rejecters: honest monitors keep a node unsynced beside honest providers

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::monitors_hold_a_node_beside_a_rejecter_only_if_their_chain_is_over_two_blocks_from_its_tip`, `crates/protocol/tests/rules/stale_minority.rs::a_node_that_believes_a_rejecter_goes_on_asking_the_monitors`
- **Found by:** a model that tried to break a fix

Three of five providers signed one invalid block and died, and the other two rejected it. A new node stayed unsynced until the next valid block. Release 0.5.0 was synced. No answer was wrong.

**Cause.** [Monitors report](stale-minority-is-believed.md) the work that most of the roster have signed, and no rejection excused a minority with less.

**Fix.** The node [gets the monitors' headers](false-monitors-hold-node-for-good.md). A provider is excused if those end within 2 blocks of its tip, and are ahead only by blocks that it rejects. If it lies, the node is still within 2 blocks of the monitors' chain, and it goes on asking them.

A longer branch is a conflict that the node can't settle, so it refuses, as promise 3 demands. So does a node that has itself heard most of the roster sign the block.
