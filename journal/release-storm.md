# The cold start of a release storm

Figures are modelled, with seed 1 and one run each. The fleet is a fourteenth of the standard one: 1,400 nodes at 4 a
second, and providers with 7.2 Mbit/s. The snapshot is a whole day old. Supply and demand shrink together, so the waits
stay: the released code took 270 s at p99 here, and 256 s for the first 20,000 arrivals at the real rate.

**Problem.** The target is 180 s and the floor about 130 s. The small scenario had hidden the miss.

**Cause.** We printed when each node passed each quarter of the day. Those that arrived in the third minute had the first
quarter after 30 s and the third after 240 s. Relays waited in the same queue as leaves, so nearly all of them held only
early blocks. They could serve those to newcomers, and nothing to the nodes that had waited longest.

The two suspects in an earlier note were half right. A longer head start for relays helps. Dropping queued peers after 20 s
was no cause: it happened 9 times in a run.

| Option | p50 | p99 |
|---|---|---|
| Released: relays count as having waited 10 s longer | 206 s | 270 s |
| 60 s longer | 157 s | 202 s |
| Relays always first | 153 s | 198 s |
| The same, with fewer turns round the queue, more visitors and a shorter wait for them | 146 s | 186 s |
| Relays always first, and leaves give history back | 145 s | 187 s |
| Leaves give history back; relays count 20 s longer | 106 s | 143 s |
| The same with 10 s | 105 s | 142 s |
| **The same with no head start** (7ada7cc) | 109 s | 138 s |

Serving relays first cannot reach the target with any margin. Their own downloads are a fifth of all bytes, and putting
those ahead of older leaves raises the floor to about 160 s by the same arithmetic that gives 130 s.

**Choice.** An earlier note said that leaves' uplinks could be used only through connections between leaves. That was
wrong: a leaf can send over the connection that it made. A new relay is soon given leaves that have finished, by
referral and by the balancing of load, and they fill its downlink. Relays then need no favour from each other, so the head
start is gone. With one, relays take from other relays what idle leaves would have given them, which is the fifth row.

A leaf gives at most the bytes that it fetched since it started. Leaves are four fifths of the fleet, so that is four
times what relays need, and a relay that only claims to be behind gains little.

**No gain, and not kept.** Letting a prompt peer take over a request before it is overdue: 141 s against 142 s. Leaving a
silent host after 6 s and not 20 s: 142 s both ways, with a third more connections.
