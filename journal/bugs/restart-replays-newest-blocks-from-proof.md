# restart-replays-newest-blocks-from-proof: a restart replays the newest 16 blocks from a proven run

- **State:** open
- **Test:** `crates/worker/tests/runs/main.rs::a_restart_takes_by_proof_only_the_blocks_that_lie_deep_enough_under_logged_ones`
- **Found by:** a model that tested the core

With the tip at 64, a restart took blocks 49 to 59 from a proof.

**Cause.** Only the scheduler knew the rule, and a start replayed each logged run whole.

**Fix.** A start takes a block from a proven run only if the logs have 16 blocks above it.

**Cost.** A start in the middle of a catch-up may resume 16 blocks lower.

**What remains.** The Rust test passes, but the finder's script now times out in its set-up, so the fix is not confirmed. No expected failure shows that yet.
