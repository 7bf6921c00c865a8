# N4: for 35 s after a partition, a node confirms an invalid block against providers that are back in reach

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::providers_that_came_back_unnoticed_are_asked_before_a_minoritys_block_is_shown`, `lab/model/tests/model.rs::a_minority_gets_no_invalid_block_shown_under_random_faults`
- **Found by:** a model that read the project's journal and docs

Providers that had missed one round had no vote on any later block until the node happened to dial them again. Seed 702948 of `contested` showed it, and the checker had been widened to excuse it.

Absence now covers only the blocks that were signed when the round asked. The checker's allowance is gone, and that seed passes without it.

While most of the roster is out of reach, every block now waits for a round: 10.3 s in `providers-vanish`, against about 1 s before. It waits only for the dials if those are refused.
The limits for the later block in `providers-gone` and `providers-vanish` rose to match, and three tests that required the old behaviour were replaced. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost.
