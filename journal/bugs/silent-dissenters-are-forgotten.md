# silent-dissenters-are-forgotten: a node confirmed a block that it had heard four of five providers reject

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::no_silence_sleep_or_restart_ends_a_no`, `crates/protocol/tests/rules/noes.rs::one_no_holds_a_minoritys_block_until_two_lie_on_it`
- **Found by:** a model that followed up leads on real nodes

A split left the node with the backer of one invalid block. After 52 s it was synced at that block.

**Cause.** Only the dissents of providers heard in the last 45 s counted, and an absent provider abstained whatever it had said.

**Fix.** [A no stands](../standing-noes.md) until its provider's later word.

**Cost.** Providers that say no and then die hold a node for up to 102 blocks, if no more backers than they can be reached.
