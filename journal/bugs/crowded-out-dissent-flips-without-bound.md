# crowded-out-dissent-flips-without-bound: a provider pushes its own dissent out with 64 others, and names it again

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block`
- **Found by:** a model that tried to break a fix

**Cause.** A full list of notes gave up the oldest, which lifted the brake with no retraction to count.

**Fix.** The node [stays after a second retreat](flipping-dissent-swells-wallet.md), whatever caused it.
