# Who relays

Every speed figure assumes that the reachable fifth of laptops relay, but a node relayed only if it was given `--listen`.
A fleet left at its defaults had no relays at all, and 14 providers would have carried it alone.

## Options

| Option | Why not |
|---|---|
| Every node listens and says that it relays | Four in five could not be reached. They would take the third of each relay's places that is kept for relays, displace leaves at providers, be handed out in relays' referrals, and pull slices where a leaf has them pushed |
| Ask one provider for a call, on a visit of its own; then visit all 14 again as a relay | No change to the messages, but about a fifth more handshakes for providers, and 13 providers that never call would keep most relays out of service |
| Remember the proof on disk | Laptops move, and it saves a quarter of a second |
| UPnP or NAT-PMP | It changes a router's settings behind its owner's back |
| **Ask in the `Hello` that a starting node sends each provider anyway** | Kept. One honest provider is enough, and the call that proves the node also lists it |

The first two were judged by counting, and not built. The choice costs a new value in `Hello`, and so a wire version.

A provider now dials every starting node, and most calls get no answer: at 56 starts a second about 360 are open. A full
table that refused new calls would turn away the reachable with the rest. Those answer within three round trips, so the
oldest call makes way instead.

A host gives out a leaf's place or a relay's when a connection starts. A message to change places was not worth its
rules at first, so a new relay dialled its peers again. [That proved wrong](hole-punching.md#choices), and there is now such a message.

Lite nodes use port 7413, since on 7411 a node would keep a provider on the same machine from starting.

## Cost

Modelled at 2,000 nodes. Before, the reachable fifth were told that they relay; after, every node listens and the model
drops calls to the other four fifths.

| p99, seconds | Before | After |
|---|---|---|
| `release-storm`, seeds 1 to 6 | 14.59, 15.68, 14.53, 14.02, 14.46, 14.02 | 14.78, 15.74, 14.46, 14.02, 14.40, 13.89 |
| The mean of those | 14.55 | 14.55 |
| `wake` | 4.93 | 4.93 |
| `mean-block` | 0.59 | 0.62 |
| `full-block` | 1.79 | 1.82 |
| `liars` | 0.85 | 0.86 |

In real runs, relays earn their part in the same way. A leaf there names a port on which nothing listens, so a provider's
call is refused at once, where a real router would more often leave it unanswered.
