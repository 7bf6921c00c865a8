# The model

## The problem

Two questions could not be answered with real processes. One machine holds about 2,000 nodes, and the targets are for
200,000. And the cross-check's bugs come from rare combinations of faults, which need many thousands of repeatable runs.
A separate model of the protocol would answer neither, because it would not be the code that ships.

## Design

**The real machine on every host.** Only what is around it is modelled. The worker has no threads or clock for the same
reason, so small fleets run it and the store unchanged.

**Windows, for parallel runs that repeat.** Nothing crosses between hosts in less than the least one-way delay, 40 ms in
the standard world. Within such a window each host runs alone through its own queue, ordered by time, sender and the
sender's count. No thread can affect that order.

| Option | Why not |
|---|---|
| One global queue | Serial, and 200 million events at about 4 µs each is a quarter of an hour for the cheapest scenario. Not built |
| Optimistic execution with rollback | Needs copies of machines. Not built |
| A queue for each shard | The order of ties would depend on the number of shards. Not built |

The price is a barrier for each window. On a machine with ten runnable threads to a core, 16 threads got 3 cores' worth.

**Shared job results.** With a store of its own, a node catching up on the standard world's day of blocks cost 3.7 ms a
block, which is 12 core-days for `release-storm`. So one real worker replays each block, and a node keeps only what it
holds and where its ledger stands. True bytes are recognised by their address; any others go through the real checks.
A test requires equal reports from both kinds of store. Headers and signature checks are shared in the same way.

**What it costs.** About 100 KB a node, and 4 to 6 µs an event. The profile is flat and mostly cache misses, since a host
is cold at the start of every window. A mean block is about 130 events a node. A random fault seed costs about 0.1 core-seconds.

## What random faults found

The first 200 seeds gave 21 failures, and the first 1,000 on the swarm 35. None was a wrong balance. Seeds are not listed,
because the generator and the protocol have changed since.

Counter-examples to the design, each of which let a node confirm an invalid block against a majority of honest providers:

| What happened | The rule now |
|---|---|
| A node was cut off just after hearing a liar's branch. After 15 s the honest providers counted as behind, though it could not have heard them dissent | A provider is behind only on its own statement, signed at least 4 s after it fell behind |
| A provider 6 blocks back counted as behind at once. A liar put one invalid block on a burst that the others were still applying | No such shortcut. A node that starts while half the providers are stale waits 15 s |
| After a partition, the honest providers fell silent a few seconds before the liars, whose old votes then won | A block also needs most of the providers heard in the last 20 s |
| After an outage, the first provider to be heard decided alone | All are asked anew, as at a start |
| At a start, the first answer chose the block, and a shown block stays | Nothing is shown until all have had their say |
| A node started while the honest providers were deep in a reorganisation and declined to sign | They get 15 s, not 1.5 s, if they could change the majority |

Ways to stay unsynced for ever, or synced too far behind:

| What happened | The fix |
|---|---|
| A provider's log had a hole, after a power cut or a full disk | It serves that block from its full node |
| A store lost its release snapshot while running, and fell back below the machine's anchor | The anchor moves down with it |
| A node began a block as slices and was held up until nobody served slices of it | It fetches the block whole. The first fix left a request open that hid the gap, which 2 seeds in 20,000 then found |
| Parole compared a provider's last statement again. Nobody listened to it, so that was always the old lie | Only a statement signed since counts |
| Blamed providers were not asked. With one repaired and one frozen, the node stayed synced 7 blocks back | They are asked like any other |
| A provider booted with its clock a day ahead, and nodes called the chain quiet | The node's own clock must agree |
| A provider with its clock a day behind refused its full node's headers, and signed its old tip as current | The full node's word on time stands |
| With its peers silently dead, a node learnt of new blocks only after 30 to 35 s | Heartbeats come every 10 s, not 20, and a provider is asked directly after 15 |
| A store with no release snapshot kept old tables, and resumed on a fork that it had left | A rewind removes them |

The shorter heartbeat was a real choice. The other way was to allow 55 s, not 20, in the check of promise 2 whenever a
provider had failed quietly. That was written, passed 10,000 seeds, and was dropped uncommitted because it weakened the
promise. The heartbeat took the bytes ratio from 1.12 to 1.20 (2,000 nodes, 63 s blocks), against a limit of 1.25.

**Where the checker was changed.** It required a node to heed a repaired provider that the node still had blamed, and it
forgot what a node had heard before a partition. No node can meet either, so both now count towards the exception to
promise 3. The first version excused a repaired provider for a flat hour, which a review found too weak.

**Left to trust.** A provider under blame has no say. If the honest ones are all serving a term for earlier lies, one liar
with hash power can have an invalid block shown.

**A wrong guess.** I expected the store's recovery to give most failures. It gave one. Nearly all were in who counts as
current, and in what happens when the set of heard providers changes.

**Can the checkers fail?** `scripts/plant-faults.sh` plants one fault for each promise. The 300 seeds of the tests caught
all five, first at seeds 0, 113, 106, 3 and 10.
