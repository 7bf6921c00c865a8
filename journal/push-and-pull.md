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

## Every slice, and reorganisations

**Problem.** With 2,000 real nodes on 32 cores, the processor sets the wait, and a write costs about 70 µs whatever its
size ([node-cpu.md](node-cpu.md)). In a reorganisation of mean blocks a node received 119 slices, and beside them about
230 announcements and 118 requests.

**Option.** Leaves ask for stripes of all slices of every new block, and relays announce no slices to leaves. At 2,000 nodes:

| p99 | `full-block` | `reorg-storm` | `reorg-storm-full` |
|---|---|---|---|
| Push 18 slices of one block, and pull the rest (7ada7cc) | 1.82 s | 2.02 s | 4.08 s |
| Push all | 1.87 s | 2.38 s | 3.82 s |
| And a relay that is done takes two slices from the slowest | 1.86 s | 2.01 s | |
| And a leaf's slices go back to back | 1.78 s | 1.98 s | |
| **And relays announce every 75 ms, with wider windows** (about 3ab1627) | 1.76 to 1.78 s | 1.94 to 1.95 s | |

Equal stripes lose what pulling gives for nothing: a busy relay is asked for less. Taking over restores it. At 15,000 nodes the
last row costs a reorganisation 0.04 s and saves a sixth of the writes of a run of full blocks.

**What failed.** The first way of taking over only cancelled the slow relay's requests, and left the choice of the next
peer to the usual rule. That could choose the slow relay again, in the same instant, for ever. The request now moves in one step.
