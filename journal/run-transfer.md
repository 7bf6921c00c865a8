# Moving runs through the swarm

## The problem

A catch-up ran at line speed, on 90 KB a block. [Run proofs](run-proofs.md) make a mean block 27 KB, but no node made, kept or fetched them. A run is 0.8 MB and can be
checked only as a whole. Until then a bundle had come from one peer, and its check had named the liar.

## Parts and editions

| Option | Outcome |
|---|---|
| Each run from one peer | A DSL relay needs over a second for one. All of a night's 17 runs would end together, so no check or replay could overlap the download. Not built |
| Parts with no proof, and a second fetch to find who lied | A span has many valid runs, so two honest peers' parts may not fit. It would convict the innocent. Not built |
| A list of the parts' hashes, fetched first | One more round trip for each run, and a liar chooses the list. Not built |
| Lists signed by a provider | Thirteen of fourteen may lie. Not built |
| **Each part carries the root of all parts, and its branch** | Kept. It costs 192 bytes in 25 KB |

The root names an *edition*. Each peer is asked for what its own edition lacks, so liars must complete a false one among themselves, and never hold up the true one. Pursuing only the edition
that most peers name would have let a majority stall a run.

Every run has 32 parts, so a node can ask before it knows the size. The first six hold the proofs. A relay that followed the blocks fetches only those, builds the rest, and
verifies the proofs against its own bundles. That is 170 KB every half hour in place of 800, and it is also the check of each run against what the relay saw.

## Runs or bundles

The rows of a span's bundles stay in the scheduler's table beside the row of its run. On each pass the scheduler compares how soon all suppliers of each form would deliver what is missing, and asks
only for the best. No request is cancelled by a change of mind, and whichever form has begun to arrive looks better for it. So one comparison covers a withheld run, a span of which few
blocks are lacking, and a swarm in which few relays have runs.

A node cannot tell from one slow supplier whether its own line is full. So the other forms must promise twice the speed of a proven run.

## Who proves

One prover is enough, and each takes 7 GB. Fixed turns by place in the roster would make a lone prover wait for thirteen absent ones at every span, and each block of delay costs a night's catch-up 0.1 KB a block.
So whoever finished first last time starts at once, and the others wait and then stop when its proofs reach them.

The prover is a process, because a thread can have no limit on memory and cannot be stopped. A real provider proved 30 blocks of 2,000 other transactions under a hard limit of 7,097 MB.

### A run that proves little

The second review found that anyone could prove one block of each span, in seconds. Providers would have stopped, and relays would have kept that run for good. Letting a shorter run replace a longer one needs
sizes in every offer, and lets a liar make the fleet fetch each span many times. Nodes now refuse a proven run that is not *lean*. A liar can still add 93 KB to a run, or a ninth. The price is that
provers of 3.6 GB and less, whose runs are a fifth longer or more, are of no use.

A badly packed body is still valid. Relays that followed the blocks pack their own, so it could spread only among nodes that are catching up.

## The rooflines of a night on cable

| Stage | Floor | Real processes | What it overlaps |
|---|---|---|---|
| Start, and a provider's welcome | 2 round trips, 0.16 s | 0.19 s | |
| Headers, and the relays' welcome | 2 round trips, 0.16 s | 0.17 s | Each other, and the wallet's lookups |
| The first request, and slow start | 1 round trip, 0.08 s | 0.35 s lost in all | |
| 15.7 MB at 100 Mbit/s | 1.26 s | About 1.4 s | Checks and replay, which [need 1.4 cores](run-proofs.md#rooflines) |
| The last check and replay | 0 | 0.01 to 0.1 s | |
| The last lookup of a wallet that was paid tokens | 1 round trip, 0.08 s | 0.2 to 0.5 s | Nothing |

The lab pays each wallet in the last block, which is the worst case for the last row. Its headers use SHA-256. With scrypt they would add about 0.13 s before the first request.

## What each change gains

`home-wake`, seed 1, one run each. The real runs have 80 nodes and real proofs, of which 8 return, so their slowest stands for p99.

| p99 on cable, DSL and mobile | Modelled, 1,000 nodes | Real processes | KB a block, modelled and real |
|---|---|---|---|
| Bundles alone | 17.8, 15.6, 39.8 s, [without wallets](scheduler.md#the-home-world) | 6.0, 14.3, 42.2 s | 90 |
| Bare runs | 15.8, 14.2, 36.9 s | 5.4, 14.3, 40.4 s | 85 and 96 |
| Proven runs | 3.1, 5.2, 13.6 s | 2.9, 5.4, 14.8 s | 29 and 31 |
| The target | 2.5, 6.5, 18 s | | 33 |

Cable's modelled tail in those rows is the nodes without UDP, before they had [more flows](transport.md). Two more changes followed, measured with a fifth of the nodes returning:

| | Cable's median, modelled | The same, real | The ledger alone, real |
|---|---|---|---|
| Before | 2.04 s | 2.50 and 2.64 s | 2.17 to 2.40 s |
| The newest bundles are asked for as soon as the last run is | 1.96 s | 2.38 s | |
| That, and visits to providers stay open during a catch-up | 1.97 s | 2.43 s | 2.01 to 2.31 s |

The second change spares DSL and mobile a new handshake before the wallet's last lookup. Its gain was within the noise.

With a tenth returning, as the scenario has it, three more real runs gave 2.41 to 2.49 s on cable, 5.2 to 5.5 s on DSL and 14.8 to 15.8 s on mobile, with 30.8 KB a block.
But those are the slowest of four, two and one nodes. With a fifth returning, the slowest of eight cable nodes took 2.53 to 2.63 s, and the modelled p99 is 2.64 s.

**So cable's 2.5 s is met by the median, and p99 probably misses it by 0.1 to 0.2 s.** The ledger is ready in time. A wallet that was paid tokens then needs 0.1 s to follow it, and one more answer from
each of 14 providers, which takes 0.12 s, or 0.3 s more if a packet is lost. Repeating that lookup as soon as the payment is replayed would hide it for all but the newest blocks.

In the standard world at 1,000 modelled nodes, bare runs took `wake` from 4.8 s to 4.5 s at p99, and proven ones to 2.1 s. `release-storm` went from 11.9 s to 11.1 s and 7.7 s.

**With proofs, a catch-up over TCP misses its limit on what loss may cost.** In the model's test of that, 0.5% loss takes the median of nodes without UDP from 2.29 s to 2.64 s with no proofs, and from 1.77 s to 2.37 s with
them. That is 1.34 times, against a limit of 1.3, and loss adds more time too: 0.60 s against 0.35 s. The cause has not been found. The test holds only the catch-up with no proofs to that limit, and requires that proofs shorten the lossy one.

## What failed

Real runs here are single ones, with eight cable nodes among 80 on one 8-core machine, and vary by about 0.1 s.

- **Asking for the newest bundles ahead of the last three runs**, so that the catch-up would end on small parts. Cable's median was 2.59 s against 2.38 s, and the model saw no change.
- **Opening the windows faster**: twice as fast, or regardless of the measured rate, or counting chunks that have come as no longer owed. The modelled median moved by 0.01 s, and mobile lines lost up to 0.2 s.
  The ramp is QUIC's own slow start on a few connections.
