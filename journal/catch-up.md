# Catching up when the node itself is slow

## The problem

In `steady-peak`, nodes that had been cut off for 65 s took up to 106 s to be synced again, against a bound of 120 s, and showed no
new block for most of that time ([scale.md](scale.md#the-run-that-failed)). We had put that down to arithmetic: seven blocks to make up,
on a core with little to spare. That was half of it. The [independent check](independent-check.md) then met the same stall with an idle
processor, on a line of 5 Mbit/s.

## Method

`lab run` with 110 nodes on loopback, a full block every 10 s, and a `partition` of 70 of the nodes for 65 s. Those 70 were pinned to one
core at the lowest priority, beside processes that burnt a fixed share of it, which stands in for a slower machine. The other 40 and
the providers had a second core. The 32-core machine was shared, and the CPU that one build took for a block varied twofold with its load.
So old and new ran **at the same time**, and swapped cores from seed to seed. A throwaway patch logged every message of some nodes.

## The cause

A node received 21 to 31 MB for 17 blocks that are 10 MB. It took its own slowness for its peers'.

| Suspect | What the logs showed |
|---|---|
| Duplicates | The main cause. A starved node read 160 KB in several seconds, but gave a peer 400 ms. It cancelled the bundle, threw away the parts that it had, and asked the next peer. One leaf asked a dozen times for one block. A relay had received 19 MB and applied nothing |
| Slices side by side | True of relays. They swapped slices of ten old blocks with each other, with about 50 announcements a second each way, while whole bundles of the same blocks were on their way |
| Handshakes | Small for a leaf. A relay made about 100 dials, some because its own delay made each look slow |

Once nothing came twice, the catch-up itself was cheap. In one profile of the first fix, the 25 s after the healing cost a node 85 ms: about 10 for each block,
with the new connections. Sorting, sheets and a merge followed for about 5 ms a block, which any node pays. A followed block cost 17 ms in the
same run, with its 10 s of heartbeats, and plain replay takes about 13.

## The choice

| Change | Why |
|---|---|
| The machine keeps a mean of how late it is run for its own deadlines, and waits 4 to 16 times that for a reply or a dial | It needs no new input and no call to the system, and it also sees a busy neighbour. One pause counts for little |
| A cancelled bundle that arrives over 400 ms later shows that the line is full. Until the node has caught up, requests then move only when the line falls idle, or after 15 s | A copy from another peer would wait in the same line |
| Such a node takes whole bundles, oldest first, while a peer is 3 blocks further | Four messages a block, and no announcements of parts |
| A bundle that has begun is never cancelled for another copy, and is asked of a second peer only when the ledger waits for it | Progress is never thrown away |
| A block that is coming whole is not also fetched as slices, and cancelling one bundle no longer drops the parts of another | Both were plain faults |

None of this touches what a node shows. It decides only whom to ask, and when.

| 70 nodes on a core with 18% left | Synced after, median | Slowest | Received by a node |
|---|---|---|---|
| Before, seeds 81, 82 and 83 | 45, 36 and 64 s | 119, 107 and **132 s, which broke promise 2** | 31, 28 and 31 MB |
| After (617f881) | 23, 31 and 32 s | 42, 66 and 66 s | 13, 13 and 13 MB |

Six earlier pairs, with 22% of the core left and the two builds before that one, took the slowest from 39-100 s to 21-55 s. Every promise held
in those, and in every run of the new code.

| On 5 Mbit/s and 300 ms | Before | After |
|---|---|---|
| Seven real leaves, 330 blocks behind (9 MB, a floor of 14 s). One run before and two after | One synced after 56 s, and six not within 60 | 19 to 27 s |
| Modelled: 60 mean blocks, the median of ten leaves, three seeds | 25 to 26 s | 16 s |
| Modelled: 12 full blocks, the slowest of ten | 52, 57 and 14 s | 32, 28 and 14 s |

The model's five storms and blocks at 2,000 nodes moved by less than 0.2 s. The model runs each machine on time, so the random faults meet
a late node only around pauses. A build that was always late, with 6 s of patience, passed 1,600 seeds.

## What failed

- **Whole bundles for every node that is 3 blocks behind a peer.** It was as good on the full core. But in the model a burst of five full
  blocks went from 7.2 to 9.8 s at p99, and `cut-off` from 5.2 to 6.7 s. Slices are quicker wherever the processor keeps up.
- **Sixteen times the lateness for slices too.** `crashes` on one saturated core was a little worse in four seeds of four, probably
  because nodes waited for paused relays. A slice takes fewer turns to read, and now gets four.
- **A 2 MB window on a full line.** It saved about a second in 15, and would have let one trickling peer hold up each 2 MB instead of each 10.
  A late node keeps that window, so that the oldest block comes first. It made no difference to the wait in one run.
- **Leaving the sheets of older blocks for later** when a rest takes long. They are about a twelfth of the CPU after a healing, but one run showed no gain.

## What is left

- `crashes` mines four blocks a second. With 120 nodes and the providers on one core, following alone takes all of it, and the p99
  was 18, 25 and 31 s before and 18, 21 and 30 s on the last build but one. Nothing but a cheaper block will help there.
- After a catch-up, the sorting that was put off runs on the ledger's thread. On a full core the next block can wait 20 s behind it, and
  some nodes are unsynced again meanwhile.
- Before a node knows the size of bundles it assumes mean ones, and may ask for 14 full blocks at once. That is the last row above.
- `steady-peak` has not been run again on real machines.
