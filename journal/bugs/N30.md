# N30: liars can make a node catch up without run proofs

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/disputes.rs::one_liar_sends_a_node_back_no_further_than_the_last_block_that_it_showed`, `lab/model/tests/model.rs::liars_who_dispute_true_proofs_cause_no_rollback_and_cost_a_block_each_at_most`, `crates/protocol/tests/rules/disputes.rs::one_liar_cannot_turn_proofs_off`
- **Found by:** a model that read the project's journal and docs

A provider signs another ledger hash, and says that it has no past hashes from far enough back. In one world it lies. In the other it is the only honest provider, it started from a later snapshot, and the proof was false.
The node has the same bytes until it fetches the blocks without proofs, and must not show the ledger in the second world. So it must fetch them in both.

Since [K12](K12.md), one such provider is enough, where it took half of those heard. The cost is bounded: one rollback for each start, and no further than the last block that the node showed. Balances stay right.
The last test named above is the expected failure.

A liar that names a block and withholds it no longer causes this, since any other provider can supply the bundle. Requiring a signed release of a provider that cannot tell would not end the rest: the liar would instead be slow with its hashes, as an honest provider can be.

In a crowd, a liar that tries to answer had the same effect [at each block](disputes-rush-at-each-block.md). It still can for some minutes after it first goes wrong, restarts or has a reorganisation, when every node on proofs asks it once.
