# N18: a node that is behind does not catch up while new blocks fill the uplinks

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_node_that_is_behind_catches_up_while_full_blocks_fill_the_uplinks`
- **Found by:** a run of the model

History gets only the uplink that new blocks leave, so with a full block about every second a late node stays unsynced until they stop. No answer is wrong. [The swarm](../swarm.md#left-as-it-is) has the one attempt so far.

In the test's world of 200 modelled nodes, with a full block every 0.8 s, the late nodes took up to 41 s, and the others were themselves unsynced half of the time. With one every 1.2 s they took under 5 s, and the others stayed synced.
