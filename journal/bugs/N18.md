# N18: a node that is behind does not catch up while new blocks fill the uplinks

- **State:** fixed
- **Test:** `lab/model/tests/overload.rs::a_node_that_is_behind_catches_up_while_full_blocks_fill_the_uplinks`
- **Found by:** a run of the model

History gets only the uplink that new blocks leave, so with a full block about every second a late node stayed unsynced until they stopped. No answer was wrong. [The swarm](../swarm.md#left-as-it-is) has the first attempt.

In the test's world of 200 modelled nodes, with a full block every 0.8 s, the late nodes took up to 41 s, and the others were themselves unsynced half of the time. With one every 1.2 s they took under 5 s, and the others stayed synced.

We also tried sending history before new blocks, and in equal turns with them. Either way the median late node took 1.7 s and not 8.6 s, but the slowest took 44 or 45 s, and the fleet was synced a little less.
So the order of the queues is not the cause: at that rate the fleet's uplinks can't carry the new blocks themselves. Neither change was kept.

**Now.** The slowest late node takes 8 to 11 s on seeds 1 to 4. That came with other work on naps and catch-ups, and we did not find which change did it.
The fleet itself is still unsynced half of the time at that rate, which is 79 times the chain's.
