# Copies that a provider sends

Figures are modelled, with seed 1 and one run each unless they give a range.

**Problem.** A provider should send a new block at most 20 times. On saturated machines it sent 190 and 444
([scale.md](scale.md)). A node that gets nothing for some seconds turns to a provider, and in a slow swarm they all do.
`slow-laptops` brought that into the model. Flooding members also asked for one block again and again.

| Copies | Before | Rationed for 30 s (3ab1627) |
|---|---|---|
| `slow-laptops`, 1,000 nodes | 64 | 15 |
| `bad-relays`, 2,000 nodes | 33 | 25 |
| `no-good-relay`, 2,000 nodes | 170, and p99 9 s | 156, and p99 59 s |

**Choice.** While a block is new it is offered to members and three visitors. Other visitors go to two of the relays
that the provider names, which serves a node whose own peers are bad and scales with the fleet. No peer gets a piece twice.
A node also no longer counts bytes that wait for its own processor as a lack of progress. A provider that knows fewer than
32 relays rations nothing, so small networks are not slowed.

| Not chosen | Why |
|---|---|
| A hard cap of 20 | Flooders that reconnect would use it up, and starve the members |
| Refusing requests, instead of not offering the block | A refusal tells a node that the block is old, and it throws away its slices to ask for the whole |
| Counting a peer's slices, up to two copies | Tried first. It left 28 copies in `bad-relays`: outlines were not counted, nor anything after 30 s |

**What failed.** Refusing the whole bundle to a peer that had asked for slices stranded a node for good: the provider had that block
only whole. No random fault seed could find it, because with at most 10 nodes every one was a provider's member. `--swarm` seed 406
did, in the first 600. The bundle may now follow slices, and a peer that goes over its ration is disconnected, so an honest one starts afresh.

## How long a block is new

A flat 30 s left a node with no good relay unsynced half of the time, and saved no copies, since it got them later. We had
thought that a provider cannot tell bad relays from a slow swarm. But its members are a sample of the swarm, and when they are
slow they go on asking for slices. So a block is now new until 6 s after a member last asked for it, and for 30 s at most.

| 2,000 nodes; ranges are seeds 1 to 3 | `no-good-relay`: p99 | Time synced | Copies | `slow-laptops`: copies | The same at 600 times |
|---|---|---|---|---|---|
| No time at all | 9.0 s | 100% | 172 | 21 | 124 |
| 30 s | 58 to 59 s | 51 to 53% | 158 to 163 | 16 | 54 to 60 |
| 6 s | 9.0 s | 100% | 163 | 16 | 133 |
| 4 s after the last request | 9.2 s | 100% | 206 | 16 | 201 |
| **6 s after it** | 9.8 to 10.6 s | 99.98% | 270 to 326 | 16 | 52 to 64 |
| 8 s after it (seeds 2 and 3) | 12.6 to 13.6 s | 99.1 to 99.3% | 389 to 468 | | 50 to 55 |

At 20,000 nodes `slow-laptops` has 16.6 copies, as before. Half of the 59 s was the node's own back-off, so one of its tries now comes
just after 30 s, in case members keep a block new for that long. With 250 real nodes and 2 providers, one run each side by side on an
overloaded machine, p99 went from 58 s to 16 s, and the time synced from 57% to 98%.

**The price.** With no good relay, the providers whose ration ends first serve more than their share. A small block is asked for in
one round, so there the members show nothing: with processors 2,000 times as slow, one had 24 copies and not 19. No run on many
machines has had this rule. A node with no relay still trails by the blocks of the last 6 s, so it is unsynced while three come in that time.

## Flooders

A trace showed that the late copies in `bad-relays` go to the flooders. They are expelled everywhere, come back on new
connections, and ask for the tip unbidden. A visitor now gets one offer, and no recent block above it.

| Copies in `bad-relays` | Before | After |
|---|---|---|
| 2,000 nodes, seeds 1 to 3 | 25 to 31 | 17 to 19 |
| 20,000 nodes, small size | 104 | 53 |
| 20,000 nodes, full size | 490 | 74 |

That is no defence against a flooder that waits for its offer, and the lab's flooders also need each block to follow the chain. A count
for each IP address would stop both, and was not built: a flooder could then keep blocks from everyone behind its router. These copies
take only the uplink that members leave.

The release storm's 24.9 was left. It has 16.9 in a block's first 30 s, and the rest go to nodes that catch up.
