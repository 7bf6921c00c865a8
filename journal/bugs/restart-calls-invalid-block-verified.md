# restart-calls-invalid-block-verified: after a restart, `last_verified` gave the balances of an invalid branch

- **State:** fixed
- **Test:** `crates/provider/tests/together/following.rs::a_restart_calls_no_block_verified_that_has_won_no_vote`
- **Found by:** a model that tested the core

Four of five providers rejected a branch of four blocks. The node was in conflict, and after a restart it called that branch's tip its last verified block.

**Cause.** A node replays and logs its target before the vote, and a start took the ledger's tip as verified.

**Fix.** `votes.json` names the shown block and some of its ancestors. A start takes the highest of those that the ledger has, or the release if it has none.

**Cost.** A folder of 0.5.0 has no such file. Until it is first synced, its last verified block is the release, and it keeps its ledger.
