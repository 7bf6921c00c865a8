# disputes-rush-at-each-block: in a crowd, one provider with false ledger hashes makes nodes catch up twice

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_crowds_disputes_with_one_provider_make_no_node_catch_up_twice`
- **Found by:** the model's `storm-release` with 5,000 nodes

About one node in a hundred went back below its run proofs, and fetched a day of plain bundles from the providers. Those nodes waited up to 163 s. No answer was wrong. Release 0.6.0 does the same.

**Cause.** At each block, every node that rests on proofs disputes that provider again. It can answer 250 questions a second, and a node that has just caught up gives it 10 s. [N30](N30.md) is the same fall-back, for a provider that does not try to answer.
By calculation the rush never ends with over about 16,000 nodes on proofs, and most catch-ups then run twice. Real nodes have not been tried.

[The trace](../home-storm.md#each-block-starts-a-rush-of-disputes) has four possible cures, and none has been built.
