# fast-blocks-outrun-rounds: while half of the providers hang, blocks a few seconds apart leave a node unsynced

- **State:** open
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_node_stays_synced_under_fast_blocks_while_half_of_the_providers_hang`
- **Found by:** a model that tested the core

With one of two providers paused and a block every 4 s, 20 modelled nodes were synced 46% of the time. No answer was wrong.
They were always synced with a block every 12 s, with that provider killed and not paused, or with one paused of 3 or of 14.

While half of the roster hangs, each block waits 10 s for them: see [Time takes no vote](../votes.md#the-price). A node that trails by more than 2 blocks says that it is unsynced.

In one world the missing provider is dead, and in the other it is honest, 9 s away, and about to dissent. So no node can stay within 2 blocks that come under 5 s apart, unless it shows some invalid blocks.
That argument leaves a part. A node holds one round at a time, so a block that comes during a round waits up to 20 s. Overlapping rounds would halve that, and have not been tried.
