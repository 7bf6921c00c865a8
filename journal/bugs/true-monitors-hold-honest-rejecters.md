# true-monitors-hold-honest-rejecters: honest monitors keep a node unsynced beside honest providers

- **State:** open
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::monitors_hold_no_node_beside_a_provider_that_rejects_a_dead_majoritys_last_block`
- **Found by:** a model that tried to break a fix

Three of five providers signed one invalid block and died, and the other two rejected it. A new node stayed unsynced until the next valid block. Release 0.5.0 was synced. No answer was wrong.

**Cause.** [Monitors report](stale-minority-is-believed.md) the work that most of the roster have signed, and no rejection excuses a minority with less. A node that heard those signatures itself refuses in the same way.

**Left to try.** Report only the work of the block 2 below the heaviest header. A liar on a dead fork that is over 2 blocks deep and nearly as heavy would then be believed.
