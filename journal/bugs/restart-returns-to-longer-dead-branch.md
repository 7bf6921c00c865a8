# restart-returns-to-longer-dead-branch: after a shorter, heavier fork, a restart puts the ledger back on the dead branch

- **State:** fixed
- **Test:** `crates/store/tests/store/bundle_log.rs::a_restart_prefers_a_heavier_branch_to_a_longer_one`
- **Found by:** a model that tested the core

A node that had confirmed block 141 resumed at block 159 of the branch that it had left.

**Cause.** A start replayed the longest branch in the bundle log.

**Fix.** It replays the one with the most work.
