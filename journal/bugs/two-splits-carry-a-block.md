# two-splits-carry-a-block: two splits within one round made a node show an invalid block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::two_splits_within_one_round_carry_no_block`, `crates/protocol/tests/rules/splits.rs::no_number_of_splits_carries_a_block`, `crates/protocol/tests/rules/splits.rs::a_block_that_slips_through_a_long_split_is_not_carried`
- **Found by:** a model, with random splits in the rule tests; it has not been shown on real nodes

Three of seven providers backed an invalid block, and a split left the node with one honest provider. The split healed for a second after the round's first call, and was back before its last.
The backers' heartbeats came in that second and made them witnesses. The other honest providers missed both calls, so the block won.

**The cause.** A statement shows that its signer is in reach when it arrives. The round took it as evidence about calls that were seconds away. A round that missed only absent providers did the same with the block's own signatures.

**The fix** makes [each witness belong to one call](../votes.md#a-witness-belongs-to-one-call). When the node hears a backer that the block needs, it calls the missing providers then. No earlier or later split matters to that call.

## What remains

Witnesses left four more ways: a gap that closed before the call, a later block in the same round, a gap that opened late, and backers that took turns. [Standing noes and the roll call](../standing-noes.md) replaced witnesses, and close those.

A fifth was a gap that lets the backers' answers through, and closes before those of slower honest providers. Any honest provider that was heard once now holds such a block until two lie on it.
Beyond that lead, the backers that answered must outnumber every no that the node has heard, which is [K11](K11.md).
