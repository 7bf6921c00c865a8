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

## Tried and left

**A first provider for each node** ([the patch](attempts/first-provider.patch)). Every node dials the roster in order, so the first provider usually answers first. It is then asked for the headers, and names the node's first relays.
At 1,100 arrivals a second it sent headers to two in five, which is about 29 Mbit/s. The patch has each node begin elsewhere. Its gain was not measured, and it broke two tests:

- One test of votes signs a statement in the instant at which a round opens, and passes for only two of the five orders. The patch mends that test.
- In `forged-proof`, 15 of 20 nodes took the false run, where under 10 may. None showed a wrong balance. That scenario's one honest provider is the first, and nodes stay with the first two that admit them.
  So **in a small swarm, evidence of a false proof may spread well only if an early provider is honest.** That should be traced and mended first, and the patch then applied.

**The node's own line in races for slices** ([the patch](attempts/slices-own-queue.patch)). These days' reorganisation mines no transaction again, so a node fetches 0.8 MB. A traced mobile line was full for most of a second,
and about 30 of its slices came twice. The patch counts that line's queue against a second copy, as the scheduler does for bundles.

| 1,000 nodes | A reorganisation | Unused KB for a mean node |
|---|---|---|
| **Without it** | 1.40 | 50 |
| With the line measured for 400 ms | 1.45 | 47 |
| For 100 ms | 1.42 | 40 |

## Open

In `day-mix` with 600 nodes, one provider counted 21 copies of a block, for a limit of 20. At most 16 left in the block's first 30 s, so the others went to nodes that came later. They were not traced.
