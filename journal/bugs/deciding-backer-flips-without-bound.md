# deciding-backer-flips-without-bound: a provider whose word decides the certificate backs a block and its parent by turns

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block`
- **Found by:** a model that tried to break a fix

**Cause.** A lack withdrew the shown block, and backing erased the lack. Only dissents were counted.

**Fix.** The node [stays after a second retreat](flipping-dissent-swells-wallet.md), whatever caused it.
