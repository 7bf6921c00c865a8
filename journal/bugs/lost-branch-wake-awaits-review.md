# lost-branch-wake-awaits-review: a node that wakes on a branch that has lost stays unsynced after its replay

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_node_that_wakes_on_a_branch_that_has_lost_is_synced_as_soon_as_it_has_replayed`
- **Found by:** a model that traced such wakes on real processes

Nodes on cable were ready after 2.30 s, nearly all alike, though a traced one had replayed the new branch after 0.9 s. It then said `awaiting_providers` until a visit to a provider happened to close. No figure was wrong.

**Cause.** A review votes on the shown block, moves it, and then judges the new block by the old one's verdict. That block no longer passed, so the new one seemed to trail, and nothing asked for another review.

**Fix.** A review that moves away from a block that no longer passes is followed by another at once.
