# unreadable-votes-forget-dissents: a read error on `votes.json` made a node confirm a block that it knew to be rejected

- **State:** fixed
- **Test:** `crates/node/src/driver/votes.rs::a_record_that_is_outdated_or_unreadable_is_loaded_as_incomplete`, `crates/protocol/tests/rules/noes.rs::a_node_that_has_lost_its_record_takes_the_unheard_to_have_said_no`, `crates/protocol/tests/rules/noes.rs::a_bar_outlasts_the_loss_of_the_record_of_blame`
- **Found by:** a model that tested the core

One `EIO` at a start made a node forget four noes, confirm the backer's block, and overwrite the sound file. The same error on `blame.json` forgot the bars.

**Cause.** A file that could not be read at the first try counted as empty.

**Fix.** Both files and `recent-block.json` get several tries. A record of the votes that is still unreadable counts as [incomplete](../standing-noes.md#a-lost-record), and the bars are kept in both files.
