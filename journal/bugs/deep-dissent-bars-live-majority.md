# deep-dissent-bars-live-majority: a dissent from below the headers in memory gets a live majority barred

- **State:** open
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_live_chain_keeps_its_say_when_the_disputed_block_has_left_memory`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

A node followed an invalid branch for 3,000 blocks beside its backer alone. It then heard two providers reject it, whose chain had a fifth of the work. It barred both, and confirmed further invalid blocks.

**Cause.** The disputed block is below the headers in memory, so the node can't tell that it is on its chain. It takes the two for providers that are far behind, and sees no gain on their side.

**Why it stays.** The node could count the work of a tip that meets none of its headers. But liars that trail by 3,000 blocks on the node's own chain look the same, and would never be barred.
A fix must read the node's old headers from its disk in the cross-check. That has not been built.
