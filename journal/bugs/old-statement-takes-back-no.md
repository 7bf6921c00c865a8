# old-statement-takes-back-no: a relayed old statement took back a newer no

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::only_a_statement_that_is_known_to_be_later_takes_back_a_no_of_another_boot`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

A provider whose clock was 10 minutes fast signed an invalid branch. It was repaired, clock and all, and dissented. After the node's restart the backer relayed the old statement, and the node confirmed the branch.

**Cause.** Statements were ordered by their times, also across boots.

**Fix.** A no keeps its boot. A statement of another boot that would take it back gives the provider no tip until a nonce has anchored that boot.

**Cost.** The no of a provider that has restarted stands until the node has visited it, which takes about 15 s. If only relays reach it, the no stands as a dead provider's does. A tester's node then stayed `synced` 2 blocks back until later blocks came.
