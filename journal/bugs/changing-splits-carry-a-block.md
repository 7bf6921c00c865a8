# changing-splits-carry-a-block: splits with short gaps made a node show an invalid block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::splits_that_leave_other_providers_each_time_carry_no_block`, `crates/protocol/tests/rules/changing_splits.rs::no_splits_sleeps_or_restarts_carry_a_branch`
- **Found by:** a model, with random splits in the rule tests

Three of seven providers backed an invalid block that had real work. Six splits each left other providers in reach, with gaps of 0.8 to 2.9 s between them. In 3 of 4,800 such runs the node showed the block.

**Cause.** The vote added signatures of one instant to silences of another, and forgot what an absent provider had said.

**Fix.** [A no stands, and only one roll call outvotes it](../standing-noes.md). That entry has the costs.
