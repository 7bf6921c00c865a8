# restart-voids-barred-dissents: a restart voided the dissents of barred providers whose chain was alive

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::no_restart_voids_the_dissents_of_barred_providers_whose_chain_is_alive`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Four of five providers had been barred in an outage. They later rejected a branch of 5 blocks while theirs gained 2. After a restart beside its backer, the node confirmed it.

**Cause.** The node judged their side by their tips, which a restart forgets.

**Fix.** It judges by the saved [rival](../standing-noes.md#the-other-side).
