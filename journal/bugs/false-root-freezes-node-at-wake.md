# false-root-freezes-node-at-wake: one root of made-up blocks made a waking wallet spin for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::a_root_of_made_up_blocks_that_does_not_open_costs_a_waking_node_a_few_polls`
- **Found by:** a model that tested the release, with a lying provider of its own

The balance never answered and the node ignored SIGTERM, while its status read `synced`. An unsynced node searched tables at any height. A round noted one as unopened and asked for another round,
and the same round forgot the note, since every provider had reached the target. Now such notes are forgotten only between polls, no table is begun more than 16 blocks above the best header, and a poll has at most 32 rounds. The case passes.
