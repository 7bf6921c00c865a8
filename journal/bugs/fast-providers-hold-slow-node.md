# fast-providers-hold-slow-node: most providers' fast clocks keep a node unsynced beside an honest provider

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/age.rs::fast_clocks_hold_a_node_only_until_the_next_block_although_its_own_is_slow`, `crates/protocol/tests/rules/age.rs::one_right_clock_among_fast_ones_cannot_be_told_from_a_slow_liar_until_the_next_block`
- **Found by:** a model that gave the promises a second reading; no release had it

If most providers' clocks were far ahead, a node was unsynced for as long as its own clock was slow. That breaks promise 2.

**Cause.** Most clocks age a tip, which closes a case of [N6](N6.md).

**Fixed.** They no longer age a block that the node has seen arrive, so the next block always ends the wait.

**What remains** is the wait for that block after a start, and the second test plays both worlds. In one world the block is new, one provider is honest, and the others' clocks are a day fast.
In the other the block is a day old, all are frozen, and that one provider's clock is a day slow. If the node's clock is a day slower there too, it has the same bytes. It must be synced in the first and unsynced in the second, so it refuses.

A second reader upheld the argument. Release 0.5.0 chose the other way, and was synced in both worlds.

The node's own clock can't break the tie. Whatever it reads in the first world, it reads the same in the second if it is a day slower.
Nor can the monitors, whose headers show only that a later block exists, and which a network need not have.

The wait takes most of the providers in reach with clocks about 14 minutes fast, is a refusal, and ends at the next block. Promise 2 states it.
