# N35: a round starts again if its first answer comes after 5 s

- **State:** not a bug
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_node_that_wakes_offline_gives_the_rest_a_whole_round_after_the_first_answer`, `crates/protocol/tests/rules/rounds.rs::a_liar_that_keeps_naming_unknown_blocks_extends_no_round`
- **Found by:** a model that read the project's journal and docs

If nobody is heard for 5 s after the nonces, the node was probably cut off, and the first to answer must not decide alone. So the round runs 10 s from that answer.

That can happen once, since a round never returns to the stage in which it waits for a first answer. No liar can cause it while an honest provider is in reach, because that provider's own answer or heartbeat ends the stage.
The node is unsynced meanwhile, or synced on a block that it had confirmed, so the restart costs time and no right answer. The manual states it.
