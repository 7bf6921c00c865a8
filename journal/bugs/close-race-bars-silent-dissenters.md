# close-race-bars-silent-dissenters: a close race got silent dissenters barred

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_close_race_bars_no_silent_dissenter`, `crates/protocol/tests/rules/rivals.rs::a_liar_that_dissents_from_a_later_block_gets_no_live_chain_barred`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Three of five providers rejected a block, and two of them went down. The valid chain stayed one block behind for 110 blocks. The node barred the two, and then confirmed the invalid branch.

**Cause.** The dissenters' side was the best tip among those that trailed by 3, which left out the live one. A liar that dissented from a later block could likewise put its own tip in that side's place.

**Fix.** Each dissenter's side is the [rival](../standing-noes.md#the-other-side) of its own block.
