# K12: given a broken proof system, a false ledger can win although honest providers are heard

- **State:** open
- **Test:** `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_returns_late_and_cannot_name_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::one_provider_that_cannot_name_the_false_block_wins_however_many_back_it`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_cannot_answer_its_dispute_in_time_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_provider_that_is_still_blamed_for_an_old_fault_exposes_a_false_proof`
- **Found by:** a model that reviewed the run proofs

An honest provider lost if its past hashes did not reach the false block and more providers backed that, if it missed the dispute's 10 s, or if it was still blamed for an old fault.

**Fixed.** One provider whose dispute settles nothing is now enough: before it shows the proven blocks, the node takes them again without proofs. A blamed provider gets its dispute too.
So one honest provider that is heard during a catch-up's hearing is enough for those blocks. The cost is that one liar can make every catch-up run twice, the second time on plain bundles: see [N30](N30.md).

**Open.** A provider that first objects after the node has shown those blocks, and cannot name the false one, still needs to be as many as the backers. The first test named above is the expected failure.
That includes one with no past hashes which was replaying, or ahead of the node, during the hearing.
Going back for it too is a one-line change, and we judged it worse than the bug. A ledger rests on its oldest proof for good, so one liar could make every node fetch months of blocks again, unsynced meanwhile. The brief forbids that, and it needs no broken proof system.
The fix that is left to try is to check the old blocks against their plain bundles in the background, while the node stays synced.
