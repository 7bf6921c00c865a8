# K12: given a broken proof system, a false ledger can win although honest providers are heard

- **State:** fixed in part
- **Test:** `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_has_pruned_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_pruned_provider_exposes_a_false_proof_with_the_bundle_of_any_other`, `crates/protocol/tests/rules/disputes.rs::a_pruned_provider_wins_if_the_backers_withhold_the_block_or_send_other_bytes`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_returns_late_and_cannot_name_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_late_liar_that_cannot_name_a_block_costs_no_bundle_and_stops_nothing`, `crates/protocol/tests/rules/disputes.rs::one_provider_that_cannot_name_the_false_block_wins_however_many_back_it`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_cannot_answer_its_dispute_in_time_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_provider_that_is_still_blamed_for_an_old_fault_exposes_a_false_proof`
- **Found by:** a model that reviewed the run proofs

An honest provider lost if its past hashes did not reach the false block, if it missed the dispute's 10 s, if it was still blamed for an old fault, or if its full node had pruned the block.

**Before the node has shown the blocks,** one provider whose dispute settles nothing is enough: the node takes them again without proofs. A blamed provider gets its dispute too. [N30](N30.md) is the cost.

**After it has shown them,** going back on one provider's word would let a liar make every node fetch months of blocks again. An honest provider now has evidence that needs no block of its own:

| The false block is | The provider | Then |
|---|---|---|
| One that it has replayed | Names it by its ledger hashes, which it never prunes | Any provider may supply the bundle. If none does in 3 minutes, the node goes back |
| Below the release that it started from | Shows the providers' signatures of that release, which cover its ledger hash | The node's own hash differs there, so it goes back |

## Options

| Option | Verdict |
|---|---|
| A *sweep*: the objector supplies every proven block's bundle, one at a time | Release a42652a4 did this. It took a round trip for each block, and never ended beside a pruned provider. In the rule tests one liar cost a node 591 bundles at each start, and now costs it none. Deleted |
| A sweep that asks relays | Tried. Relays keep bundles for a few days only, and a liar that refused every bundle made the node take all 591 from its relay |
| Refuse to run beside a pruned full node | A volunteer can prune later, and would then be lost altogether |
| Ship every past ledger hash to providers | 32 MB for a million blocks, and a new file in each release. The one signed hash does as well, since the node need not know which block was false |
| Go back as soon as a bundle is 10 s late | One liar can make the whole fleet ask for one bundle at once. The providers' queues would then undo every node's ledger |

## What remains

- If no provider supplies the block, the false ledger is shown for those 3 minutes.
- If every honest provider in reach has pruned a block, one liar can name it and send nodes back below it, as far as their release. Nobody can then show that the proof was true.
- A release counts if most of the node's roster has signed it. So many liars could already send a node back. After half of the roster has changed, the network needs a new release.
- A provider whose ledger began at an unsigned release has nothing to show for earlier blocks, until its network file pins a signed one. A sweep did cover that case, if its full node had the blocks.
