# One download scheduler

Figures are modelled (`kestrel lab model`, 1,000 nodes, seed 1, one run each).

**Problem.** A node fetched in three modes: stripes, pulled slices and whole bundles. It recovered in seven ways: repeating an overdue slice, moving an overdue
bundle, reclaiming the next block, relieving the slowest relay, giving up on slices, watching for a full line, and strikes. Each had its own state, and each was a
method of `Machine` that rang alarms by hand. Windows were constants, so a mobile line was asked for as much as fibre was. Runs of blocks and snapshot pieces
would have added two more modes.

## The design

`Scheduler` has a row for each block that the ledger lacks, and the row holds the requests for its pieces. Inputs change only that table and the peers' estimates.
After any input, one pass forecasts when each request will be answered, and a second pass applies one rule: **a peer with room is asked for a piece unless
another is forecast to deliver it within twice the time that this peer would take, plus 120 ms.** The first good copy cancels the others.

| The trap | What handles it now |
|---|---|
| A peer vanishes or withholds | A silent peer is forecast to need as long again as it has been silent. Time that it has wasted counts against it until it delivers |
| A peer trickles, or is the slowest of a leaf's relays | Its measured rate and its queue are in the forecast |
| A peer sends everything but one piece | A quarter of a request's age counts as silence |
| In a storm every request is overdue | The rule compares peers with each other, and not with a clock |
| A cancelled bundle loses its parts | Nothing is cancelled until a good copy is here |
| The node's own line is full | No bundle is asked for twice while the line is busy, unless the lookahead is half used up. The time in the node's own queue then counts against the second copy |
| The node's own processor is slow | Its lateness widens the 120 ms, and it takes whole bundles when it is behind, both [as before](catch-up.md) |
| One pause makes every peer seem slow | One sample counts for at most four times its forecast and 400 ms |
| A burst makes a block old, or a peer has it only whole | The row goes back to wanting the bundle. This and strikes are the two old recoveries that remain |
| A thin slice can't be rebuilt | The row wants that slice plain |

A new kind of piece that belongs to a block needs a flag in `Pieces`, a line each in `missing`, `offered_by` and `message`, and a function that books its reply.
A run would sit in the row of its first block, and count as coming for the rows after it, as a bundle does for slices. Snapshot pieces belong to no block, so they need a second kind of key.

| Fetching | Before | After |
|---|---|---|
| Lines | 1,393 | 1,211, and 100 that join it to the machine |
| Constants, and the durations among them | 29 and 8 | 25 and 7 |
| Alarms, and the places that ring or set them | 2 and 20 | 1 and 9, all inside it |
| Ways to ask a second peer | 5 | 1 |

### The whole protocol

These count `crates/protocol/src` without its tests. The middle column has the new parts, and also hole punching, QUIC's links, fair shares and the round. The last adds runs, disputes, the measured uplink and annexes.

| | Released (5b2e521) | 033c291 | d57aea7 |
|---|---|---|---|
| Lines | 8,139 | 11,687 | 15,612 |
| Constants, and the durations among them | 150 and 69 | 182 and 77 | 231 and 91 |
| `Machine`'s fields | 27 | 26 | 33 |
| Its methods, their lines, and their files | 210, 3,611 and 28 | 114, 1,940 and 12 | 125, 1,901 and 15 |
| Alarms that `Machine` rings by hand, and the places that use them | 11 and 115 | 6 and 39 | 4 and 21 |

So fetching came out smaller and `Machine` half as large, but **the protocol as a whole has more lines, timers and constants**, because it does more. The header sync, the signer, gossip, feeds and calls were the last
parts to leave `Machine`. It now routes inputs and carries out events, with three exceptions that still decide things in its methods: the greeting, disputes and the evidence of false proofs.

The scheduler has two clocks for a block that does not come. One restarts at any good piece, and starts a rescue within seconds. The other restarts only at a piece of the next block, and bounds how long a liar
can keep the first from running. Either alone would be wrong: the first never ends under such a liar, and the second would send nodes in a storm to the providers. [The specification](../docs/spec/standings.md#standing) has the rule.

## Results

| p99, copies and bytes ratio | Released (5b2e521) | Scheduler |
|---|---|---|
| `mean-block` | 0.56 s, 13.7, 1.03 | 0.57 s, 15.6, 1.04 |
| `full-block` | 1.61 s, 7.2, 0.84 | 1.64 s, 11.0, 0.85 |
| `reorg-storm` | 1.74 s, 13.7, 1.05 | 1.74 s, 15.6, 1.06 |
| `reorg-storm-full` | 3.58 s, 7.7, 0.54 | 3.73 s, 10.9, 0.55 |
| `wake` | 4.86 s, 13.3, 1.09 | 4.77 s, 13.8, 1.09 |
| `release-storm` | 11.1 s, 5.9 | 11.9 s, 12.1 |
| `bad-relays`, full blocks | 2.45 s, 13.2, 1.07 | 1.96 s, 14.3, 0.95 |
| `relays-vanish` | 2.27 s, 7.2, 0.84 | 2.21 s, 8.2, 0.86 |
| `mixed-lines`, full blocks | 1.65 s, 11.5, 0.86 | 1.71 s, 12.2, 0.92 |
| `slow-laptops` | 10.6 s, 15.4, 0.54 | 10.1 s, 15.9, 0.55 |

The second column also has the node keys and introductions of ace7425. A provider sends more copies because its members find it quick and ask it for more. Its ration still bounds them.

## What each choice gains

These rows are from the first version, which had a margin of 50 ms.

| Change | `mixed-lines`, p99 and bytes ratio | `mean-block` | `reorg-storm-full` |
|---|---|---|---|
| None | 1.78 s, 0.95 | 0.56 s, 1.08 | 3.73 s, 0.56 |
| Half the window for slices | 1.69 s, 0.92 | 0.55 s, 1.08 | 3.70 s, 0.56 |
| That, and a margin of 150 ms | 1.66 s, 0.90 | 0.57 s, 1.04 | 3.66 s, 0.55 |
| At most two slices raced at once | 1.68 s, 0.93 | 0.56 s, 1.08 | 3.71 s, 0.56 |

Only the margin was kept, at 120 ms. The others gain too little for a constant each.

## What failed

The rule tests in `swarm/lines.rs` put a node behind a first-in, first-out line, and found these.

- **An initial window from the round trip.** A long round trip usually means a slow line. A line of 5 Mbit/s started with 2.1 s of queue. Windows now start at one bundle and open as in slow start, which gives 1.2 s.
- **The rule alone, on a full line.** We had thought that a full line makes all peers slow alike. But whoever is first in the queue looks quick, and takes over from whoever is last.
  At 5 Mbit/s that asked twice for 7 of 24 full blocks. Counting the node's own queue left 5, and waiting for the line to fall idle left none. So the node estimates its line too.
- **Adding a peer's silence to its whole service time.** That counted the same wait twice, and asked twice for 3 of 200 blocks on a mobile line.
- **A round trip that is half too long.** The shortest reply on a full line still includes the queue, so the error stayed, and the mobile line's queue was 1.35 s. The first estimate now counts the greeting's round trips by transport.

## Relays that all vanish

A leaf waited 4 to 8 s before it turned to a provider, because its relays may only be slow. It now asks them all for addresses after 1 to 2 s of quiet, and
takes 0.7 s more with no answer for proof that they are gone. With 70% of the relays vanishing in `relays-vanish`, p99 went from 9.0 s to 4.2 s and the slowest node from 9.7 s to 5.3 s.
The first version left the slowest at 9.3 s, because a node whose first rescue failed went back to the long wait. A node whose relays vanish before the header comes still hears of that only through a missed heartbeat.

## The home world

These runs are of the ledger alone, without wallets. The target for plain bundles is 1.3 times the line's download time. Only 10 to 50 nodes on each line wake, so the slowest stands for p99.

| `home-wake`, median and slowest | Target | Before (ace7425) | Scheduler | With 32 extra suppliers for nodes without QUIC |
|---|---|---|---|---|
| Fibre | 1.6 s | 3.1 and 5.1 s | 1.9 and 2.8 s | 1.9 and 2.4 s |
| Cable | 4.8 s | 4.6 and 17.0 s | 4.6 and 17.8 s | 4.6 and 6.3 s |
| DSL | 16 s | 13.8 and 16.3 s | 13.4 and 15.6 s | 13.4 and 14.2 s |
| Mobile | 48 s | 41.0 and 42.4 s | 39.7 and 39.8 s | 39.7 and 39.8 s |

DSL and mobile meet the target. The tail on cable is the nodes that block UDP, whose 13 TCP flows can't fill a line that loses packets. The last column raises `EXTRA_SUPPLIERS` for a node with no QUIC
connection. With 20 or 24 the slowest took 8.4 or 7.1 s. It was not kept, because every node of the standard world lacks QUIC too, and `release-storm` then took 12.4 s, which is 11% over the release.
[transport.md](transport.md#more-flows) has the rule that was kept.
Fibre's 1.2 s of download leaves 0.4 s for connections and headers, and we have not traced where its time goes.

`home-block` and `home-reorg` moved by under 3% at p99, but their bytes ratios rose from 0.86 to 0.95 and from 1.10 to 1.17. Slices are probably raced when a lost packet delays them.
A cold start with 400 nodes, 400 blocks and providers of 7.2 Mbit/s took 58 s at p99, against 59 s.

## What comes next

Each pass of the scheduler visits every open request, so measure its processor time in `reorg-storm-full`. Its waits with real processes and in larger fleets are in
[home-blocks.md](home-blocks.md#results) and [run-transfer.md](run-transfer.md).

## Refinements

`crates/protocol/src/limits.rs` has the figures for these.

- A peer's window is twice its rate times its round trip. For a second copy, the node prefers a peer that has already delivered part of the block.
- A relay announces a lone block of up to 20 slices only once it has applied it. In a reorganisation it has four slices of each block pushed.
- A catch-up takes the interim run that most of its peers offer, and takes bundles if those that it lacks are shorter than the run.
- A host builds or fetches one run at a time for its log, and stops while it lacks a block.
- Leaves can reach only providers and dialable relays. So a node claims no wait at those hosts for a run that one of its punched relays offers too.
- A node that lacks 3 to 32 blocks has a request for the headers follow its `Hello` to the first relay, and asks one provider too if it visits any. [Naps](naps.md) has the rest.
