# restart-spends-noes-of-live-chain: a restart spent the noes of a majority whose chain was alive

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::no_restart_spends_the_noes_of_a_live_chain`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Four of five providers rejected a branch of 110 blocks, and their own had 60. The node restarted beside its backer alone, and confirmed it.

**Cause.** The ledger had replayed the branch before the dissents came, and a restart keeps only the ledger's headers. So the valid chain seemed to have no block.

**Fix.** Each no keeps the work of its [rival](../standing-noes.md#the-other-side).
