# deep-dissent-bars-live-majority: a dissent from below the headers in memory gets a live majority barred

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_live_chain_keeps_its_say_when_the_disputed_block_has_left_memory`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

A node followed an invalid branch for 3,000 blocks beside its backer alone. It then heard two providers reject it, whose chain had a fifth of the work. It barred both, and confirmed further invalid blocks.

**Cause.** The disputed block is below the headers in memory, so the node can't tell that it is on its chain. It takes the two for providers that are far behind, and sees no gain on their side.

**Tried.** [A patch](../attempts/count-tips-below-memory.patch) counts the work of a tip that meets none of the headers in memory, and the test then passed.
But liars that trail that far on the node's own chain were no longer barred, and held it at no cost (`liars_that_trail_below_the_headers_in_memory_are_barred`). So it was dropped.

**Fixed.** The node reads from its disk where such a tip leaves its chain, and the provider's side is unknown until then. A live rival keeps its noes, and liars that trail on the node's own chain are still barred.
