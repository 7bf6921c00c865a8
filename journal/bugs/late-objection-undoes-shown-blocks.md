# late-objection-undoes-shown-blocks: one liar makes every node fetch its proven blocks again by answering late

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/disputes.rs::a_liar_undoes_no_shown_block_by_naming_it_just_before_the_deadline`
- **Found by:** a model that tried to break the disputes

A liar withheld its hashes for 186 s of 190, and then named an old block and gave no bundle.

**Cause.** The search for the bundle got what was left of the deadline, and asked no other provider in that time.

**Fix.** For a block that the node has shown, the search has 3 minutes from its own start. Such a dispute holds nothing up.
