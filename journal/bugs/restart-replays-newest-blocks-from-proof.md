# restart-replays-newest-blocks-from-proof: a restart replays the newest 16 blocks from a proven run

- **State:** fixed
- **Test:** `crates/worker/tests/runs/main.rs::a_restart_takes_by_proof_only_the_blocks_that_lie_deep_enough_under_logged_ones`
- **Found by:** a model that tested the core

With the tip at 64, a restart took blocks 49 to 59 from a proof.

**Cause.** Only the scheduler knew the rule, and a start replayed each logged run whole.

**Fix.** A start takes a block from a proven run only if the logs have 16 blocks above it.

**Cost.** A start in the middle of a catch-up may resume 16 blocks lower.

The finder's script waited for the restarted node to reach block 48, where it now rightly resumes at 43. [A copy](../attempts/restart-replays-newest-blocks-from-proof.patch) that accepts 43 still forbids any block above 48.
