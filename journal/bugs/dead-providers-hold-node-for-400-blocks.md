# dead-providers-hold-node-for-400-blocks: providers that die on the losing side of a fork hold a node for 20 times its length

- **State:** open
- **Test:** `crates/protocol/tests/rules/noes.rs::providers_that_die_on_the_losing_side_of_a_fork_hold_a_node_for_110_blocks_at_most`
- **Found by:** a model that tested the search

Seven of 14 providers were left on a fork of 20 blocks, dissented and died. A node beside the other seven was in `conflict` for about 390 blocks, where the manual said 110. No answer was wrong.

**Cause.** A side is dead only once the branch has 20 times its work since the fork.

Counting only the side's gain since the note would end the wait at 102 blocks. But a side with real work may be a live chain that a split hides, so that would let the backers of an invalid branch through sooner. No safe cure is known.

**A second reader upholds this,** from `check/side.rs` and `check/bar.rs`. In one world the seven have died on a losing fork. In the other they are honest, a split hides them, and the branch is invalid. The node has the same bytes, and promise 3 forbids showing the branch while the side has a twentieth of its work.

| Idea | Why it fails |
|---|---|
| Count the side's gain since the note, or cap it | In the second world, an invalid branch is shown at about 122 blocks in place of 400 |
| Let the wait earn a bar | A bar shortens only the lead over a side that is already dead. Without that condition it is the row above |
| End the no when the side has long had no block | A split hides its new blocks too |
| Take the monitors' word that the seven are down | Honest providers that are down were still right about the block, and monitors have no vote |

So no cure keeps promise 3. The maintainer can end the wait by a roster without them.
