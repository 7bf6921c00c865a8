# disputes-rush-at-each-block: in a crowd, one provider with false ledger hashes makes nodes catch up twice

- **State:** fixed
- **Test:** `lab/model/tests/overload.rs::a_crowds_disputes_with_one_provider_make_no_node_catch_up_twice`, `crates/protocol/tests/rules/disputes.rs::a_provider_that_has_answered_is_not_asked_again_at_each_block`
- **Found by:** the model's `storm-release` with 5,000 nodes

About one node in a hundred went back below its run proofs, and fetched a day of plain bundles from the providers. Those nodes waited up to 179 s. No answer was wrong. Release 0.6.0 does the same.

**Cause.** At each block, every node that rested on proofs disputed that provider again. It can read 250 answers a second, and a node that has just caught up gives it 10 s.

**Fix.** A node remembers that the provider has answered for its proven heights, and asks again only when those change or the provider's ledger may have. Statements now count how often that ledger has gone back. A provider also keeps its signed answers.
[The journal](../home-storm.md#a-provider-answers-once) has the argument that no honest provider loses its say, and the figures. Real nodes have not been tried in a crowd.

A provider that does not try to answer still causes a second catch-up, which is [N30](N30.md). So can one that is swamped by the single rush after it first goes wrong, restarts or goes back.
