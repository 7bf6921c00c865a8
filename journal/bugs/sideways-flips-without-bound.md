# sideways-flips-without-bound: a provider backs two rival blocks by turns

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::a_provider_that_backs_two_rival_blocks_by_turns_leaves_a_node_at_their_parent`
- **Found by:** a model that tried to break a fix

While the honest providers were split over two blocks of one height, one liar reorganised a node 570 times in 30 s. 0.7.0 does the same.

**Cause.** The rule that [stays after a second retreat](flipping-dissent-swells-wallet.md) counted only moves to an ancestor.

**Fix.** A move to a rival with no more work counts too, and the node then stays at the fork point, if that is near.
