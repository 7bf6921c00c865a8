# Push against pull for small blocks

Figures are modelled (`kestrel lab model`, mean blocks, seed 1, one run each).

**Problem.** A mean block is 17 small slices, so its wait is round trips and not bytes. Pulling costs three one-way
trips at each hop: announce, ask, send. A header takes one, and reached nodes 0.33 s before their first data.

**Option.** On hearing the header, ask each announcer for one stripe of the first 18 slices, to be sent as soon as it
has them. Unlike a standing subscription, this needs no repair when peers change.

At 10,000 nodes, over one whole block interval:

| Who asks for stripes | p50 | p99 | Bytes over bundle bytes |
|---|---|---|---|
| Nobody: pull only (cac9caa) | 0.75 s | 0.98 s | 1.19 |
| Relays from 3 peers, leaves from 8 (9b86381, with a later hedge) | 0.78 s | 0.84 s | 1.24 |
| Relays from their first announcer, leaves from 8 | 0.72 s | 0.92 s | 1.21 |
| Relays from 3 that announce within 20 ms, leaves from 8 | 0.66 s | 0.81 s | 1.18 |
| **Leaves only** (456796e) | 0.70 s | 0.83 s | 1.19 |

**What failed.** Pushing at every hop won at 5,000 nodes (p99 0.74 s against 0.92 s) and was committed. At 30,000 its
bytes were 1.23 against 1.09. Delaying the hedge to save duplicates moved the median by exactly the delay, which gave it
away: two relays whose announcements cross ask each other for the same stripe, and both wait until the hedge.

**Choice.** Leaves only. Nobody waits for a leaf, so there can be no circle, and it is within 0.02 s of the best row,
which depends on a time window shorter than the network's delay.

A real run then showed that a node's CPU goes on wake-ups: about 68 messages for 18 pieces of data. Leaves now get no
announcements of a block that is being pushed, and statements in one or two batches. At 3,000 nodes that cost 0.03 s at
p99 and saved 2 to 5 points of bytes.
