# sleep-or-restart-forgets-dissents: a sleep of 4 s or a restart made a node confirm a block that it knew to be rejected

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::no_silence_sleep_or_restart_ends_a_no`, `crates/protocol/tests/rules/noes.rs::a_providers_later_word_ends_its_no_and_an_earlier_one_does_not`, `crates/node/src/driver/votes.rs::a_record_that_is_outdated_or_unreadable_is_loaded_as_incomplete`
- **Found by:** a model that followed up leads on real nodes

Two nodes heard four dissents, and were then left with the backer. One slept and the other restarted, and both confirmed the block within 14 s.

**Cause.** A wake made every provider unheard, which dropped its dissent. Nothing kept a dissent across a restart.

**Fix.** [A no stands](../standing-noes.md), and `votes.json` keeps it with its provider's key and clock, so that no older statement replaces it.

A full disk lost the newest noes at first. A record that can't be written now leaves the old one [marked as incomplete](../standing-noes.md#a-lost-record).

**Cost.** A node writes one small file for each block. The write is in the background, so a crash within it is as if the crash had come just before that statement.
