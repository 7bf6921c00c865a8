# Copies that a provider sends

Figures are modelled, with seed 1 and one run each.

**Problem.** A provider should send a new block at most 20 times. On saturated machines it sent 190 and 444
([scale.md](scale.md)). A node that gets nothing for some seconds turns to a provider, and in a slow swarm they all do.
`slow-laptops` brought that into the model. Flooding members also asked for one block again and again.

| Copies | Before | Rationed (3ab1627) |
|---|---|---|
| `slow-laptops`, 1,000 nodes | 64 | 15 |
| `bad-relays`, 2,000 nodes | 33 | 25 |
| `no-good-relay`, 2,000 nodes | 170, and p99 9 s | 156, and p99 59 s |

**Choice.** For its first 30 s a block is offered to members and three visitors. Other visitors go to two of the relays
that the provider names, which serves a node whose own peers are bad and scales with the fleet. No peer gets a piece twice.
A node also no longer counts bytes that wait for its own processor as a lack of progress.

**The price** is the last row. When every relay is bad, nodes now wait out the 30 s and their own back-off. We took it because
a provider cannot tell that case from a slow swarm, and because at full size providers need 105 s for a mean block anyway. A
provider that knows fewer than 32 relays rations nothing, so small networks are not slowed.

| Not chosen | Why |
|---|---|
| A hard cap of 20 | Flooders that reconnect would use it up, and starve the members |
| Refusing requests, instead of not offering the block | A refusal tells a node that the block is old, and it throws away its slices to ask for the whole |
| Counting a peer's slices, up to two copies | Tried first. It left 28 copies in `bad-relays`: outlines were not counted, nor anything after 30 s |

**What failed.** Refusing the whole bundle to a peer that had asked for slices stranded a node for good: the provider had that block
only whole. No random fault seed could find it, because with at most 10 nodes every one was a provider's member. `--swarm` seed 406
did, in the first 600. The bundle may now follow slices, and a peer that goes over its ration is disconnected, so an honest one starts afresh.

`bad-relays` is still over 20. We suspect flooders that come back on new connections, and have not confirmed it.
