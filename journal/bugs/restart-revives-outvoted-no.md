# restart-revives-outvoted-no: a restart revived a no that had been outvoted

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::no_restart_revives_a_no_that_has_been_outvoted`
- **Found by:** a model that tried to break a fix

One of three providers froze, dissented and died, and the other two signed the block. The node started 30 blocks later beside one honest provider, and stayed in `conflict`.

**Cause.** `votes.json` kept the no, and only memory kept that its block had won.

**Fix.** Each no records how its block has won. A spent no stays on the list, so that a relayed copy of the dead provider's last statement is no news.
