# K9: a slow honest provider has no say at a start after 10 s, or 1.5 s if most of the roster agree

- **State:** open
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_node_that_starts_waits_for_the_one_honest_provider_however_slow`
- **Found by:** a model that read the project's journal and docs

Take any wait. In one world the providers that have answered are honest, and the missing one is dead or is a liar that stalls. In the other they are stale, and the missing one is honest and answers just after that wait.
Until then the node has the same bytes in both. The brief requires it to be synced in the first, and one bad source must not stop it. So every finite wait has this fault, and only its length can be chosen.

The 1.5 s apply only when most of the roster are stale together. Waiting the full 10 s there would let one hung provider delay every start and wake by that much, and would only move the limit.
The node does use what it can know: a relayed statement of a higher block moves its target, so the stale majority no longer ends the round. It corrects itself as soon as the slow provider answers.

What the argument does not cover is fixed. A provider that missed a round used to have no say on later blocks either: see [N4](N4.md). The test is the expected failure.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: a start could wait the full 10 s in place of 1.5 s. That has not been tried.
