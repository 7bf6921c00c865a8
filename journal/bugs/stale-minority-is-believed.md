# stale-minority-is-believed: a node that restarted under overload read `synced` at a frozen provider's tip

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_lacks_a_block_of_the_nodes_own_does_not_make_it_synced`, `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_two_monitors_call_behind_does_not_make_a_node_synced`, `crates/protocol/tests/rules/stale_minority.rs::a_minority_is_believed_later_if_more_providers_than_it_has_have_signed_higher_blocks`, `crates/protocol/tests/rules/stale_minority.rs::a_frozen_liar_gains_nothing_against_the_monitors_by_rejecting_the_next_block`, `crates/protocol/tests/rules/stale_minority.rs::a_provider_that_trails_and_still_moves_is_believed_only_once_it_has_caught_up`
- **Found by:** a real run of `scenarios/home-fleet-outage.toml` with 20,000 nodes

The hosts were saturated, and starved nodes swamped the providers. One provider was dead, one hung, one lied, one was frozen at block 97, and ten were honest and slow to reach.
A node restarted after a power loss at 288.5 s with block 98 on its disk, while the chain was at 119. From 303.4 s it read `synced` at block 97 for 3 s, and its wallet gave a balance there.

**The cause.** The run kept no debug log, so this is inferred, and the first test reproduces the symptom. The frozen provider was idle, so it alone answered within the round. Once the rest were absent it was
the only voter, and its tip was within 2 blocks of the target. That allowance is for a block that is still spreading. A node that has been away has no reason to think that its heaviest block is the newest.

Our first guess was that the node had also ignored relays' headers, the others' statements and the monitors. The record speaks against the first two. A header above 99 would have made it unsynced, and
seven statements of higher blocks would have held its round until 308.5 s. It can't have asked the monitors, because it did so only once it had heard most of the roster.

**The fix** is [one rule](../../docs/spec/cross-check.md#a-stale-minority): a minority does not make a node synced while each of its providers is known to be stale, by a heavier block or by two monitors' reports.
A heavier block alone would have mended this run. But a laptop that wakes is more often behind the frozen provider, and then only the monitors know. So a node now asks them once if most of the roster are 3 s late.
The round also gets its 20 s once the providers with higher statements outnumber those that answered. One answer used to need seven such statements against it, and now needs two.

| Other options | Why not |
|---|---|
| A longer deadline for every minority | Every start with 13 dead providers pays it, and overload outlasts it: this node needed 111 s to be synced at the best chain |
| Wait while the others seem alive, by their statements or the monitors' silence | Thirteen liars that sign and never answer, or a firewall that passes one provider, would hold a node for ever |
| Count a hang-up at a provider's door as a sign of life | Nothing signs it, and a router or a dead provider's proxy does the same |

**The cost.** A node that reaches only an honest minority, and holds a header that they lack, waits until one of them signs as much work or rejects it. A stranger can cause that wait, for the price of a block's work.

**A second fix.** At first the monitors' word was about one provider at one block, so that false monitors could hold no node for long. A provider escaped it by signing one more block, or by claiming to reject the next.
A report now gives the least work of a current tip, and a node that it holds asks again every 45 s. The monitors must [prove that work](false-monitors-hold-node-for-good.md) with headers.
Honest monitors hold such a node too while an invalid branch leads by 3. With that branch's headers it would be in `conflict` anyway.

**What remains** is [K9](K9.md), for a node with no such evidence.
