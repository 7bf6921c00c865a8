# What changed with scale

The current figures are in [docs/performance.md](../docs/performance.md#on-many-machines).

## One record for each machine

A run on 1,000 machines can't have a coordinator that every machine waits for, and the lab must not open a command port.
So the timeline has fixed times and no barriers, every machine derives the layout and the keys from the same few
options, and each writes a record that `lab merge` checks afterwards. A run on one machine takes the same route, so the
merge is tested by every run. The price is that nobody knows when all nodes are ready: the wait at the end is fixed, and
a wait that is too short turns slow nodes into nodes that were never ready. That spoiled two of our measurements.

A record is a gzip stream that is flushed each second, with figures that many nodes show stored once. It came to 19-36 KB
for 200 to 250 nodes. We planned to copy a prepared world to every machine, but making one with 2,000,000 entries takes
6 s on one core, which is quicker than sending its 235 MB.

## Cutting the power under traders

Traders first lived on machine 0, beside the faucet and the audit, and machine 0 can't be cut. So no wallet had met a real
power loss. There were two ways to move them:

| | For | Against |
|---|---|---|
| The orders are placed by the runner on the trader's own machine | No new port | The cut kills the witness too. Its record ends up to a second early, and that second holds exactly the acknowledgements at risk. The faucet, the audit and the open orders would each need a way across machines |
| The orders stay on machine 0, and only the nodes move | Nothing acknowledged is ever missing from the record. The code that repeats an order until it is answered works unchanged | The API listens on loopback only, so the runner must forward a port |

We took the second. It showed a gap in the checker: an order was repeated at once, and the books were added up at the end,
but nothing noticed an acknowledged offer or quote that had simply vanished, since that moves no money. Now each
acknowledgement leaves a receipt, and the wallet must show them all after every restart. A wallet that was made to put off
saving its quotes (`trading-unsaved-quote.patch`) passes every other check of `market` at 40 nodes, and fails this one.

## Would a crowd bring a provider down?

A node that misses a provider's heartbeat for 15 s visits it. If the visits delayed the heartbeats, 200,000 nodes could keep
a provider down for good. We ran 14,000 visitors in closed loops against the only provider of 20 nodes, on a loaded machine. It
served 2,800 to 3,700 visits a second, up to 540 more timed out, and its members still had each block within 1.4 s. So nothing was changed.

## The size that we could get

The plan was 200,000 nodes on 1,000 machines. Requests for machines were refused four times, and we ended with 87 of 4
cores. **The run of 200,000 real nodes has not been made.** The largest had 50,000.

## The bottleneck is the hosts' CPU

From 1,600 nodes to 20,000, at about the same number to a core, the p99 of a block or a reorganisation grew by 21 to 42%.
The density grew by 24% too. Providers sent at most 17 copies of a block at both sizes, `reorg-storm-full` aside. So the swarm does
what it is for. But the waits are several times the model's, and CPU time explains the gap:

| For one node | CPU on loopback | On a machine with tunnels |
|---|---|---|
| A mean block | 14 ms | about 20 ms |
| A full block | 55 ms | about 100 ms |
| A reorganisation of 6 mean blocks | 63 ms | about 180 ms |

The second column is from `perf` and `/proc`. The third is the time for which a machine stayed saturated, over its nodes
to a core. On a laptop such costs vanish among the round trips. With 62 nodes to a core, 180 ms is 11 s.

We looked for something to fix, and the profiles are flat. The largest single item, in a reorganisation, is the pool
of displaced transactions at 8%. A mean block brought a leaf 68 messages and 77 wake-ups, so announcements and statements to
leaves were batched more before the large runs. There was no second round of fixing and measuring on the machines.

## Where the model was wrong

- It gives each node a processor of its own. That is right for laptops, and means that these runs can't confirm its waits.
  Nor can they refute them. A fair comparison needs about 5 nodes to a core.
- It never showed **nodes falling back on providers when their relays are short of CPU**. In `reorg-storm-full` a
  provider sent 190 copies of one block, against a limit of 20. With 50,000 nodes at 158 to a core it was 444, but
  that may be a liar's: the five that served bad contents sent four times the bytes of an honest provider. Not fixed.
- It has no TCP. The real machines did, with BBR, but with packets of up to 60,000 bytes, which hides slow start.

## The run that failed

`steady-peak` mines a full block every 10 s, and a machine of 247 nodes needs about 7 s for each. Nodes that had been
cut off for 65 s had 7 blocks to make up from the 3 s left over, so most were ready only after the blocks stopped, 100 s
after the partition healed. They fetched no more bytes than other nodes. They also applied nothing for most of that time, which
fits a node fetching its 16 newest blocks side by side. The same partition costs 16 s in the model, and 1.2 s with 120
real nodes on 32 cores, where the simulated partition delivers at the instant that it heals.

One node broke promise 2's bound of 120 s, by 2 s. Its machine had lost power, gave that node's first reply only 38 s
after coming back, and later ran out of disk. We take this for the lab's overload, but that is an inference: the run was not
repeated with more CPU, and it stands as a failure.

## Faults in the lab that only size showed

- The full node read its clock a moment before it stamped new blocks. Across a tick, the checker timed nodes against the
  old tip, and a deep reorganisation "took" 0.00 s. A record like that is now refused. Only that one event had it, of all
  the records behind the published figures, and its wait is not among them.
- Replies from before time zero were all stamped 0, and so were held against blocks that funded the traders later. It took
  1,000 nodes to make the set-up slow enough. They are now checked for their content alone.
- On many machines the first counters were stamped just after zero, so the replay at start-up counted as bundles
  received, and the bytes ratio came out at 0.3.
