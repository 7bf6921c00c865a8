# stuck-provider-is-excused: a stuck provider's dissent made a node believe it, below the node's own block

- **State:** fixed in part
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_admits_to_lacking_a_block_is_stale`, `crates/protocol/tests/rules/stale_minority.rs::a_stuck_providers_dissent_does_not_excuse_a_frozen_one`
- **Found by:** a model that read the code; it has not been shown on real nodes

A node that showed block 6 started or woke, and reached only a provider whose full node was stuck at 5. That provider had seen heavier headers, so it dissented from 6 as `lacking`, with no lie.
The node read `synced` at 5 while the chain was at 20.

**The cause.** The [rule on stale minorities](stale-minority-is-believed.md) measured a provider against the target, and took any dissent for an excuse. But a dissent cuts the target down to its signer's tip, which also excused any frozen provider beside it.
And `lacking` is no excuse: the provider says itself that a heavier branch exists, which its full node has not judged.

**The fix.** The rule measures each provider against all the node's headers, and only a rejection excuses it. A provider that dissents as `lacking` is stale even if the node has no header of that block.

| Other option | Why not |
|---|---|
| Discount that dissent only for a block that the node has shown | A laptop that wakes is more often below the stuck provider, and would believe it |
| Apply the rule when most of the roster lack the block | One withheld block would stop every node that wakes |
| Apply it to a node that is following the chain | A lone provider whose full node is 10 s late would make its nodes unsynced at every block |

**The cost.** A sound provider dissents in the same way from a header whose block was withheld. A node that arrives then, with only a minority in reach, waits until one of them signs as much work.
That costs the stranger a block's work for each block of the wait. The node also waits for a lone provider whose full node is still catching up.

**What remains** is [K9](K9.md): a stuck majority, or a stuck provider that has seen no newer header.
