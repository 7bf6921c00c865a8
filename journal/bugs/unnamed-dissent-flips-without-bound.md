# unnamed-dissent-flips-without-bound: a dissent that the next statement leaves out has the brake and is never counted

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block`, `a_dissent_counts_although_the_latest_statement_never_names_it`
- **Found by:** a model that tried to break a fix

**Cause.** Every statement's dissents were noted, but only the latest statement's were judged.

**Fix.** The node keeps the statement that brought each noted dissent until it has judged it, and [stays after a second retreat](flipping-dissent-swells-wallet.md).
