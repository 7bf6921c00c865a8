# fast-blocks-outrun-rounds: while half of the providers hang, blocks a few seconds apart leave a node unsynced

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_block_that_comes_during_a_round_waits_for_one_deadline_only`, `crates/protocol/tests/rules/rounds.rs::a_node_stays_synced_under_fast_blocks_while_half_of_the_providers_hang`
- **Found by:** a model that tested the core

With one of two providers paused and a block every 4 s, 20 modelled nodes were synced 46% of the time. No answer was wrong.
While half of the roster hangs, each block waits 10 s for them: see [Time takes no vote](../votes.md#the-price). A node that trails by more than 2 blocks says that it is unsynced.

**The part that is fixed.** A node held one round at a time, so a block that came during a round waited up to 20 s. Rounds about blocks now overlap, and a node stays synced with a block every 5 s or more.
It calls the missing providers for each such block, where it used to call them once for several. It holds at most three rounds, since with more blocks waiting it is unsynced anyway.

**What remains** is three blocks within 10 s. In one world the missing providers are dead. In the other they are honest, 9 s away, and about to dissent from the first of those blocks.
The node has the same bytes when the third comes. It must show the first block in the one world, and must not in the other, so it says that it is unsynced. The second test is the expected failure.
