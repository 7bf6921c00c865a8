# postdated-dissents-are-never-false: a liar that postdated its own dissents held back every block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::a_liar_that_postdates_the_evidence_of_its_dissents_is_discounted_all_the_same`
- **Found by:** a model that tested with bad peers

Before each dissent, the liar sent the node the same one as evidence, dated a year ahead. It was never discounted, and held 12 of 12 blocks until the next came.

**Cause.** A node keeps the first statement of a dissent, and called it retracted only by a statement of a later time.

**Fix.** A dissent whose time is ahead of its provider's anchored clock is no newer than that provider's present word.
