# One budget for the downlink

## The problem

A laptop on 128 kbit/s [never caught up](bugs/throttled-laptop-never-catches-up.md). Each supplier was asked for at least one bundle, only whole messages of up to 160 KB counted as progress, and
after 20 s without one the supplier was expelled with its bytes. Each fetcher of the wallet had the same habits, with deadlines of its own.

The hard part is that a full line and peers that all trickle look alike. Whatever makes a node patient on the first can be bought by the second.

## The design

[The specification](../docs/spec/swarm.md#the-downlinks-budget) has the rules, and `crates/protocol/src/net/budget` the code. Fetchers report what each peer owes as a total, which they count
anew from their own tables, so no path can leak room. Every clock of a peer is a time up to which its bytes have paid for a pace. A byte now and then therefore buys only a byte's worth of patience.

| The trap | What handles it |
|---|---|
| A peer sits on the budget | What it owes counts only while it sends half of its share, or while others bring four fifths of the rate |
| Tricklers make the line look full | Each byte buys only twice its own time at the measured rate |
| They make it look slow | A peer that has shown more keeps the rate up, until it is slow too or has gone unasked for 4 s. One slow peer lowers nothing |
| Junk passes for progress | Only what answers an open request pays. Everything that arrives is measured |
| All suppliers are slow | The node still visits one further host in 15 to 30 s, and an untried peer is forecast to be quick |

## What each step gained

The real runs have 77 nodes and 14 providers in network namespaces, of which four laptops return after 36 mean blocks, with wallets in use and a new block every 63 s.
Each row is one run, on a machine with a load of 70 to 190. The rig found its own packets on time in the two that finished.

| On 128 kbit/s | Blocks applied after 63, 126 and 189 s | Synced after | Expelled by each |
|---|---|---|---|
| Release 0.7.0, as its tester ran it | 0 to 8 after 546 s | Never | Over 100 |
| The budget, and pieces from 4 KB | 0, 0 and 0 | Stopped at 210 s | 3 to 9 |
| And few rescues on a slow line | 0, 0 to 1 and 0 to 1. After 378 s, 1 to 15 | Stopped | Not counted |
| And slow handshakes, the rule of four fifths, and [calls](../docs/spec/swarm.md#calls) on the budget | 0 to 5, 6 to 11 and 20 to 23 | **294 to 332 s** | 0 or 1 |

The last row's three changes were not measured apart. In the third row's trace, a laptop made about 90 dials in its first 25 s and received under 60 KB of messages. Each dial that took 700 ms
started another, and the budget sees no handshake's bytes. Then the wallet's answers took 700 KB of the first 1,300. With ten bundles under way, heartbeats were late, and visits to all providers followed every 20 s.

The laptops' lines carried 4.8 to 5.2 MB for 41 blocks of about 108 KB, which is 1.1 to 1.2 times their bytes and time. On 256 kbit/s they took 135 to 144 s and 4.3 to 4.6 MB for 38 blocks, and expelled nobody.

Two more runs on 128 kbit/s met the target for time, which is 1.5 times the line's and 30 s, but not always the one of 1.3 times the bytes. Those count the wallet's answers, handshakes and statements too.

| The laptops lack | The blocks' bytes and time | Synced after | The line carried |
|---|---|---|---|
| 10 mean blocks, with 2% loss, and 1 more comes | 1.2 MB, 74 s | 88 to 105 s | 1.4 to 1.7 MB |
| 6 full blocks, and 5 mean ones come | 4.1 MB, 253 s | 349 to 373 s | 5.6 to 6.0 MB |

### Quick lines

These are modelled, with 500 nodes and seed 1, as median and p99 in seconds. The second build also has that day's other changes, of which those to naps matter most.

| Scenario | Before (70e2a9fb) | After (cb6d1f78) |
|---|---|---|
| `full-block` | 1.24, 1.41 | 1.24, 1.40 |
| `bad-relays`, full blocks | 1.44, 1.71 | 1.44, 1.75 |
| `bad-relays`, mean blocks | 0.39, 0.75 | 0.39, 0.71 |
| `relays-vanish` | 1.58, 1.91 | 1.59, 1.92 |
| `reorg-storm-full` | 2.80, 3.41 | 2.86, 3.54 |
| `release-storm` | 4.86, 9.73 | 4.54, 9.98 |
| `home-block` | 0.82, 1.34 | 0.80, 1.33 |
| `home-wake` | 1.79, 10.61 | 1.82, 10.61 |
| `home-weekend` | 6.34, 54.8 | 6.34, 54.9 |
| `nap-and-buy` | 0.90, 2.26 | 0.80, 2.19 |

One purchase of 300 on `nap-and-buy`'s bad day took 7.0 s, where the slowest had taken 3.0. We did not trace it. In `release-storm` a node's unused bytes rose from 82 to 178 KB.

### The jam

`jam.py` gives 96 real nodes 20 KB/s each on shared links that lose a fifth of all packets, and mines a full block. The target was that the fleet sends at most twice the block's bytes, and **it is missed.**
Every flow stalls there, so slices were still asked for twice. These are single runs, two at a time, with a load of about 200. The figures are multiples of the block's bytes, for one node.

| A second copy of a slice must save | Sent | Received as messages | Median wait |
|---|---|---|---|
| A turn on the line | 3.4 | 1.81 | 52 s |
| **Half of the wait so far, up to 8 s, on a line measured as slow** | 3.1 and 3.2 | 1.67 and 1.69 | 45 and 48 s |
| The same for bundles too, on any line after 2 s | 2.8 | 1.53 | 41 s |

The last row was not kept, since on a quick line it would let each relay that withholds cost up to 8 s. It is `attempts/race-margin-on-any-line.patch`. In every row, most nodes without UDP took over 62 s.

## What failed

`swarm/ladder.rs` among the protocol's tests found the first four. It fetches 4 MB, which takes 250 s on 128 kbit/s.

- **Counting all that peers owe until they are late.** Seven relays that sent 2 KB a second each took the rate down to its floor of 64 kbit/s, and then passed for a full line. The catch-up took 483 s, and 383 s with the floor doubled.
- **Counting only what flows.** That gave 295 s. But on a first-in, first-out line most requests don't flow, so the budget bound nothing, and 3 of 24 full blocks came twice. Hence the rule of four fifths.
- **Releasing room after one missed turn** kept 4.7 relays sending on a clean line. After four turns it was 2.2, but the tricklers then cost 225 s on 256 kbit/s, against 160. Two turns are kept.
- **No second copy at all on a full line.** A block that a relay sat on while it sent others then cost 1.18 times the line's time. A request that its peer has passed over is no longer excused.
- **The same patience for a new block's slices.** They are over before a quick line is measured, so they seemed to fill it. The p99 of `bad-relays` went from 1.71 to 2.24 s, and the median of `home-block` from 0.82 to 0.90.
- **Holding back dials only while the line is full and the budget spent.** Both flicker, and each gap let a burst of 20 dials through.

The model can't show this bug. It books a node's processor from the moment at which a message enters the line, so a node on a slow line seems short of processor time, and is patient for that reason.

## What is left

- Peers that together send 112 kbit/s can pass for a line of that rate. With seven such relays of eight, a catch-up on 256 kbit/s took 1.7 times its line's time. Beside a quick line the honest relay exposes them at once.
- A first burst is sized for 2 Mbit/s, and a bundle of unknown length counts as a mean one.
- Up to 20 blocks come as slices in a random order, so on a slow line the ledger does not move until nearly all are here.
- Headers are fetched outside the budget, with hedges of their own.
- Stripes are asked of every relay however slow the line is. They are needed anyway, but make eight flows where two would do.
- The budget sees messages, and not packets. Traffic of others on the line shows only as a lower rate.
