# paused-guest-ignores-providers-clocks: a paused guest reads `synced` on a day-old block although every provider's clock calls it old

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_paused_guest_judges_its_block_by_the_providers_clocks`, `crates/protocol/tests/rules/pauses.rs::a_paused_guest_asks_afresh_once_every_heartbeat_runs_ahead`, `crates/protocol/tests/rules/pauses.rs::a_frozen_provider_does_not_spare_a_paused_guest_the_wait_for_a_slow_one`, `crates/protocol/tests/rules/pauses.rs::clocks_that_keep_leaping_stop_no_node_beside_one_steady_provider`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

A guest whose clocks had stood still for a day stayed `synced` beside frozen providers, far beyond the 19 s that the manual allows.

**Cause.** The node ignored statements that ran ahead, and anchored each clock anew after 15 s. So it never went 19 s without a provider, and held no round. It judged a block that it had seen arrive by its own clock alone.

**Fix.** A leap of every clock in touch is a sleep. A block that the node saw arrive also ages by the earliest current provider's clock.

One steady provider is enough to prevent both, or 13 liars could stop a node by setting their clocks forward. A frozen provider whose clock stood still with the node's is [N6](N6.md).
