# K12: given a broken proof system, a false ledger can win although honest providers are heard

- **State:** open
- **Test:** `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_has_pruned_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_returns_late_and_cannot_name_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_late_liar_that_cannot_name_a_block_supplies_each_proven_block_once_and_stops_nothing`, `crates/protocol/tests/rules/disputes.rs::one_provider_that_cannot_name_the_false_block_wins_however_many_back_it`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_cannot_answer_its_dispute_in_time_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_provider_that_is_still_blamed_for_an_old_fault_exposes_a_false_proof`
- **Found by:** a model that reviewed the run proofs

An honest provider lost if its past hashes did not reach the false block and more providers backed that, if it missed the dispute's 10 s, or if it was still blamed for an old fault.

**Before the node has shown the blocks,** one provider whose dispute settles nothing is now enough: the node takes them again without proofs. A blamed provider gets its dispute too.
The cost is that one liar can make every catch-up run twice, the second time on plain bundles: see [N30](N30.md).

**After it has shown them,** going back would let one liar make every node fetch months of blocks again, unsynced meanwhile. So the node stays synced, and checks each proven block against its plain bundle in a [sweep](../../docs/disputes.md#sweeps).
The objector supplies the bundles, which an honest one reads from its full node. The first node to find the false block spreads the evidence, if it still has the run.

**The cost.** A liar can make a node download its proven blocks once more after each start or catch-up. It must upload every byte of that itself, one bundle at a time, and is not blamed until it stops or has sent them all.

**What no node can do.** The false ledger is shown until the sweep reaches its block, which takes at least a round trip for each block above it. Until then the node has the same bytes as beside a liar, and must stay synced.
That lasts for good if every honest provider has pruned the false block and lacks its hashes. The backers then say that they have pruned it too, just as honest ones would beside one liar.

**Why it is open.** A node with `--run-proofs false` never shows the false ledger, so the time before a sweep ends is a price of the default. And a sweep asks only the objector, though [relays keep history](../../docs/history.md) too.
The first test named above is the expected failure. It needs an honest provider that prunes, which [providers are told not to do](../../docs/provider.md).

## Asking relays

We tried letting a sweep ask the node's relays for each bundle that the objector refuses. In the rule tests' world of 591 proven blocks:

| Case | Result |
|---|---|
| The honest objector has pruned the false block, and a relay has its bundle | The node finds the false proof |
| The relay's bundles begin above that block | The false ledger stays |
| The proofs are true, and one liar objects and refuses every bundle | The node takes all 591 bundles from the relay, and the liar sends none. It begins again at each start |

The second case is the usual one. Relays keep bundles for a few days, and a provider's own log has as many. They keep older blocks as runs, and replace a bare run with the proven one, so they may hold the false proof itself.
Fetching those runs would expose it only from a holder that has a true edition, and would let the liar of the third case cost every node all its proven history at each start.

That needs one liar and no broken proof system, and the brief forbids it: one lying provider must not make every node revalidate again and again. So the change was not kept.

One cure is untried. Relays could give their past ledger hashes, as providers do, so that a node finds the false span and fetches only that one. It needs a new message, and a relay's hashes are as free to invent as a liar's.
