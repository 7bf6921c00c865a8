# two-splits-carry-a-block: two splits within one round made a node show an invalid block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::two_splits_within_one_round_carry_no_block`, `crates/protocol/tests/rules/splits.rs::no_number_of_splits_carries_a_block`, `crates/protocol/tests/rules/splits.rs::a_block_that_slips_through_a_long_split_is_not_carried`
- **Found by:** a model, with random splits in the rule tests; it has not been shown on real nodes

Three of seven providers backed an invalid block, and a split left the node with one honest provider. The split healed for a second after the round's first call, and was back before its last.
The backers' heartbeats came in that second and made them witnesses. The other honest providers missed both calls, so the block won.

**The cause.** A statement shows that its signer is in reach when it arrives. The round took it as evidence about calls that were seconds away. A round that missed only absent providers did the same with the block's own signatures.

**The fix** makes [each witness belong to one call](../votes.md#a-witness-belongs-to-one-call). When the node hears a backer that the block needs, it calls the missing providers then. No earlier or later split matters to that call.

## What remains

**A gap that closes before the honest providers answer.** A backer's statement gets through, and the split is back before the answers to the call that follows it. Those providers must miss all the round's other calls too.
Compare that with a world in which the block is valid, the missing providers are dead, and the provider in reach lies. Any rule sees finitely many messages there before it shows the block, as promise 2 demands.
Let the splits open for just those messages, and for less than an honest provider's round trip each time. The node then has the same bytes in both worlds, so no rule refuses in one alone.

**A gap that closes before the call.** A statement counts for a call that comes up to 0.7 s later, or 1.4 s if the missing providers were absent already. A round makes no call while it waits for relays.
So a gap of 1.8 s, which ended 0.6 s before a round's first call, carried a block though the honest providers answer at once. The argument above does not excuse this, so it is [an open bug](changing-splits-carry-a-block.md).

**A later block in the same round.** A round that still waits for relays covers any block that comes meanwhile, and makes no further call once its witnesses suffice. If a split leaves the node with more backers than honest providers,
a gap of 2 s in which their next block comes need not save it. That is [K11](K11.md) too.

**A gap that opens late.** A call for a witness leaves the missing providers between 1.5 and 7 s of the round. A slower one is heard only after the block is shown. A longer round would move that limit, and [not remove it](K9.md).

**Backers that take turns.** Each split may leave another backer in reach, beside the same honest provider. The node has then heard more backers than honest providers, though it called the rest each time. That is [K11](K11.md).
