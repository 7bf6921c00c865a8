# overtaken-branch-loses-its-noes: an invalid branch that was overtaken for a while lost its noes

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::a_no_outlasts_the_time_in_which_its_branch_is_overtaken`, `crates/protocol/tests/rules/changing_splits.rs::no_splits_sleeps_or_restarts_carry_a_branch`
- **Found by:** a model that tried to break a fix

Four of five providers rejected a block, and the valid chain then gained two. A split left the node with the backer, whose branch took the lead, and the node confirmed it.

**Cause.** Each statement replaced its provider's noes, and a provider names no dissent from a lighter branch.

**Fix.** [A no belongs to its block](../standing-noes.md#what-a-no-belongs-to), and the provider takes it back only by signing that block's branch.

**Cost.** A liar that moves its dissent up the chain holds a node at its first one, which is still at most 2 blocks back.
