# frozen-rejecter-keeps-node-synced: one frozen provider's false rejection made a node synced below its own confirmed block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::a_minoritys_rejection_takes_no_node_below_what_most_of_the_roster_have_signed`
- **Found by:** a model that followed up leads on real nodes

A node had confirmed block 63 with four of five providers. It started again with only the fifth in reach, which rejected block 62, and was synced at 61.

**Cause.** A rejection excused a minority for lacking any block.

**Fix.** The node keeps the work that most of the roster have signed. A minority with less is stale, whatever it rejects.

**Cost.** If most of the roster sign an invalid block and vanish, the node is unsynced until the valid chain has as much work.
