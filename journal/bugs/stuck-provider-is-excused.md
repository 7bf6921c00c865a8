# stuck-provider-is-excused: a stuck provider's dissent makes a node believe it, below the node's own block

- **State:** open
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_admits_to_lacking_a_block_which_the_node_has_shown_is_stale`
- **Found by:** a model that read the code; it has not been shown on real nodes

A node that showed block 6 starts or wakes, and reaches only a provider whose full node is stuck at 5. That provider has seen heavier headers, so it dissents from 6 as `lacking`, with no lie.
The dissent cuts the target to 5, and the node reads `synced` there while the chain is at 20. Two monitors' reports prevent that. This is a case of [K9](K9.md).

**Why it is open.** A sound provider dissents in the same way from a header whose block was withheld. A fix could discount that dissent for a block that the node has itself shown.
But that block may be [invalid](K11.md), and the node would then wait until the valid chain had as much work.
