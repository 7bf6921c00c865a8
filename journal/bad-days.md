# Bad days, with every fix together

[Monitors](monitors.md), search commitments, [discounted dissents](false-dissents.md) and [the door](overload.md) had each been measured alone. This entry plays them together, and follows the misses that were left.
Every figure is a p99 in seconds from one run of the model.

## What the misses were

| Miss | Our guess | What the runs showed |
|---|---|---|
| A reorganisation takes 1.6 among 2,000 nodes, for a target of 1.3 | A regression | a42652a4 takes 1.58 with those nodes and that seed. Among 600 nodes it takes 1.4 |
| It once took 2.6 with monitors | | The same seed now gives 1.60, so nothing could be traced. The ledger's 1 s and a wallet's 1.5 s of patience with the swarm would add up to it, but that is a guess |
| `day-mix` takes 4.5 after a block | | The search's work had mended it: 2.3 |
| KST takes 4 to 6 in `day-slow6` and `day-flap` | Nodes that are still waking | Right. Without them it is 0.6, and no awake node took a second |
| A block takes 0.8 to 0.9 on a good day | | About 0.8% of the waits are those of waking nodes, so the p99 is nearly the slowest awake node's wait. All 18 waits of over a second were theirs. A seed with over 1% of them gives a wake's time |
| A block takes 13 to 16 in a short burst | History delays it at the providers | Wrong. The slowest hundredth of the awake nodes took 0.83. The rest is the night's catch-up of nodes that had just started |
| A provider's uplink is full in that burst | History | Partly. The traced provider sent almost none while the crowd called, and filled its line with history afterwards |

The wait for KST alone now counts a waking node only in its wake's event. The wait until ready still counts it in both, so that versions can be compared.

A nap on a mobile line is near its floor. Five round trips take 0.7 s, and 1.4 MB take 1.15 s more.

## Naps before nights

In the burst, a nap took 4.7 on fibre and 5.8 on a mobile line, so the node's own line was not the limit. Hosts gave history to whoever had waited longest, and a nap's 1 MB so waited behind nights of 15 MB.
Hosts now first serve the peers whose lowest request is within 32 blocks of the tip. That needs nothing on the wire, and a liar gains no more than it did by claiming a long wait.

| `home-burst` for 3.6 s, with 862 nodes awake and 1,138 arriving | After a nap | After a night | A night's median | KST after a block |
|---|---|---|---|---|
| The longest wait first | 4.77 | 15.2 | 4.2 | 0.73 |
| **Near the tip first** | 2.85 | 15.5 | 4.5 | 0.77 |

Both rows had the rotation that is described below. Release storms were not timed with the new order, and the full size has not been run.

## A first provider for each node

Every node dialled the roster in order, so the first provider usually answered first. It was then asked for the headers, and named the node's first relays. At 1,100 modelled arrivals a second it sent headers to two in five,
which is about 29 Mbit/s, and among 20,000 real nodes it used 40% more CPU than the others. Each node now begins with a random provider. The gain at scale has not been measured.

With that change alone, 15 of the 20 nodes of `forged-proof` took the false run, where under 10 may. None showed a wrong balance. That scenario's one honest provider is the first, and nodes stay with the first two that admit them.
The honest one told every node that it admitted of the evidence, but a node listened only to its lasting peers. A node now also listens to the hosts that it visits, and the test passes again.

## Why a block is slower among 20,000 nodes

In `day-stopped` a block's p99 was 1.29 among 20,000 nodes, and about 0.8 in small runs. We guessed that waking nodes had filled the tail. But the median had moved too: it was 0.84, where the same run's first block had a median of 0.47 and a p99 of 0.80.

Every waking node buys. So 6,000 swaps are made in 70 s, and by arithmetic two of the three timed blocks hold about 2,570 each, where a mean block has 140 and a full one 3,000. Full blocks take 1.52 at that size.
The miss is therefore that of a nearly full block, and only quicker full blocks would end it. The run was not repeated without purchases.

## Tried and left

**The node's own line in races for slices** ([the patch](attempts/slices-own-queue.patch)). These days' reorganisation mines no transaction again, so a node fetches 0.8 MB. A traced mobile line was full for most of a second,
and about 30 of its slices came twice. The patch counts that line's queue against a second copy, as the scheduler does for bundles.

| 1,000 nodes | A reorganisation | Unused KB for a mean node |
|---|---|---|
| **Without it** | 1.40 | 50 |
| With the line measured for 400 ms | 1.45 | 47 |
| For 100 ms | 1.42 | 40 |

## Open

A reorganisation's floor on a mobile line is 0.82: 0.09 for the header, 0.14 for a round trip and 0.59 for 0.7 MB. The median there is 1.34. In a second trace the relays had most of the blocks only after 0.6 to 0.8 s.
One relay's stream then stood still twice for 0.3 s, probably after lost packets, so its whole stripe came twice.

In `day-mix` with 600 nodes, one provider counted 21 copies of a block, for a limit of 20, and a later build gave 20. At most 16 left in the block's first 30 s.
The others probably go to nodes that wake and get a free place, which is rare in a large swarm: `day-stopped` counted 16.6 among 20,000 nodes.
