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
| One global queue | Serial, and 200 million events at about 8 µs each is half an hour for the cheapest scenario. Not built |
| Optimistic execution with rollback | Needs copies of machines. Not built |
| A queue for each shard | The order of ties would depend on the number of shards. Not built |

The price is a barrier for each window. On a machine with ten runnable threads to a core, 16 threads got 3 cores' worth.

**Shared job results.** With a store of its own, a node catching up on the standard world's day of blocks cost 3.7 ms a
block, which is 12 core-days for `release-storm`. So one real worker replays each block, and a node keeps only what it
holds and where its ledger stands. True bytes are recognised by their address; any others go through the real checks.
A test requires equal reports from both kinds of store. Headers and signature checks are shared in the same way.

**What it costs.** A mean block is about 110 events a node, a start 300, and a bundle of history 8 or 9. A random fault seed
costs about 0.05 core-seconds.

## Making it fast enough for the whole release storm

The hour is 3 billion events. At 9.5 µs each, its first 20,000 arrivals took over 8 minutes. `perf` showed a flat profile of
cache and TLB misses, since a host is cold at the start of every window. The checker, the record and the barriers were not
in it. Each pair below ran side by side or in turn on a crowded machine, and gave the same report.

| Change | Run | CPU seconds, before and after | |
|---|---|---|---|
| glibc with huge pages alone | 5,000 nodes | 44.2, 43.7 | Threads' arenas grow in steps too small for a huge page |
| The same with whole arenas and long free lists | The same | 44.2, 37.4 | Kept |
| mimalloc with huge pages | The same | 44.2, 36.6 | Not kept. At 12 threads it was 3 to 7% ahead of the tuned glibc, but the program has one allocator, and a node's memory is tuned for glibc |
| Letters kept by shard, not in a heap for each host; the next host prefetched; its connections in one array | 10,000 nodes | 74.1, 67.3 | Kept |

The profile named the rest, which were not timed alone:

| Share | What | Fix |
|---|---|---|
| 40% of a storm | After each bundle the machine looked at every peer and request, and a relay at everyone in its queue | In the product, so real nodes gain too |
| 10% of a block | The table of checked signatures was placed by one byte, and current statements evicted each other | A short list for each provider |
| 13% of a storm | Walks down the shared header chain | Each step now reads one place, away from the reference count. Still the largest item |

The whole hour then took 21 minutes on 18 threads, at 5.5 µs an event, where 7 threads had needed 3.7. glibc's `realloc` locks the
arena that a chunk came from, and one list grew after every delivery. Without that, 6,000 nodes on 15 threads took 46 s, not 69, and
378 CPU seconds, not 473 (one run each; other work shared the cores more during the first). The hour has not been timed since.

I expected threads to fight over the reference counts of shared bundles and statements. At 16 threads that was about 2%.
What does hurt is a machine with more runnable threads than cores: one run took 21 s and 61 s for about the same CPU time.

## Slow processors

Real machines with 62 nodes to a core had providers send 190 copies of a block, and the model never did. Multiplying all
costs by 60, 200 and 600 stretched `reorg-storm-full` to 5, 24 and 135 s at 2,000 nodes, and the copies stayed at 7.8. Two
things were missing. The pool of displaced transactions cost nothing, though every check waits for it. And the model
counted a block's copies for 30 s, where real runs count them for as long as it is sliced. With both, `slow-laptops` at 1,000
nodes gave 67 copies, and 116 at 600 times. The pool was charged at 8 ns a byte then, and at 3 since it was rewritten.

## What random faults found

| Code | Seeds | Failed |
|---|---|---|
| The baseline | 0 to 199 | 21 |
| The first swarm | 0 to 999 | 35 |
| 23dabf1 | 0 to 99,999 | 31 |
| 4f1aac0, with those 31 dealt with | 100,000 to 159,999 | 6 |
| 44b5519 | 160,000 to 219,999 | 3 |
| With the last fix below | 220,000 to 229,999 | 1 |
| From 7f0fb51 to 99f57c8, six builds | 96,000 between 1,000,000 and 1,511,999 | 2 |
| 8b125cc | 2,000,000 to 2,049,999 | 1 |
| e524664 | 3,000,000 to 3,099,999 | 2 |
| e524664, `--contested` | 3,100,000 to 3,109,999 | 0 |
| e524664, `--swarm` | 3,200,000 to 3,200,999 | 0 |
| 0f7e480, every family | 104,000 runs | 18 |
| 2925737, every family | 60,000 runs | 1 |
| ff8a91a, every family | 100,800 runs, from 41,000,000: 6,720 in each of 15 families, with 16.5 million replies checked | 2 |
| 061cc2c, every family | 28,000 runs, from 59,200,000 and 59,300,000: 1,400 in each of 20 families, with 4.3 million replies checked | 1, in `market` 59200447: the lab took the opening of an offer for a swap |

No failure was a wrong balance, a lost swap or a panic.

In `babble` 41008057 a node lacked an old block that no relay had. A babbler kept changing its tip, so the node fetched the newest block every few seconds,
counted that as progress, and never turned to a provider. Later blocks now count for only 30 s. `contested` 41010093 is of the kind of
[2002045](one-round.md), which says how it was fixed.

Counter-examples to the design, each of which let a node confirm an invalid block against a majority of honest providers:

| What happened | The rule now |
|---|---|
| A node was cut off just after hearing a liar's branch. After 15 s the honest providers counted as behind, though it could not have heard them dissent | A provider is behind only on its own statement, signed at least 4 s after it fell behind |
| A provider 6 blocks back counted as behind at once. A liar put one invalid block on a burst that the others were still applying | No such shortcut. A node that starts while half the providers are stale waits 15 s |
| After a partition, the honest providers fell silent a few seconds before the liars, whose old votes then won | A block also needs most of the providers heard in the last 20 s |
| After an outage, the first provider to be heard decided alone | All are asked anew, as at a start |
| At a start, the first answer chose the block, and a shown block stays | Nothing is shown until all have had their say |
| A node started while the honest providers were deep in a reorganisation and declined to sign | They get 15 s, not 1.5 s, if they could change the majority |
| A provider counted as behind by its old tip, while the header of the block that it had just signed was on its way | It waits for that header |
| After an outage, dials that were lost in it still counted as visits, and answers came one by one, liars first | Those dials are made again, and a round of visits that could change the majority is waited for |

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
| A store with no release snapshot kept old tables, and resumed on a fork that it had left | A rewind removes them, and so does a rival snapshot at their height |
| A false dissent held the target 2 back, and a laggard held the node 2 behind that | The node must be within 2 of both sides of a dispute |
| A revalidation went back to a snapshot, and the node then named a block under it, of which the store had no view | It first goes back to that block |
| A push that was never answered hid its height from the bundle cursor | Only requests for the bundle count, and the next block is never left with nobody asked |

The shorter heartbeat was a real choice. The other way was to allow 55 s, not 20, in the check of promise 2 whenever a
provider had failed quietly. That was written, passed 10,000 seeds, and was dropped uncommitted because it weakened the
promise. The heartbeat took the bytes ratio from 1.12 to 1.20 (2,000 nodes, 63 s blocks), against a limit of 1.25.

**Where the test was wrong.** About half of the 31 were the checker asking for what no node can know: to heed a provider
that it still had blamed or that had only just started, or to disregard a statement whose signer had since turned honest.
Those now count towards the exception to promise 3, and a statement that a node carries across a partition counts as heard. My first version excused a repaired provider for a flat hour, which a
review found too weak, and it was replaced. The generator was wrong twice: its repair did not outmine an invalid branch
that a retarget had made heavier, and a step at time zero read as history.

**The last four.** The first two were fixed in 5780f00. On that commit 100,000 fresh seeds gave the other two.

| Seed | What happened | Fix |
|---|---|---|
| 158131 | Partitions made two of four honest providers look habitually late to one node. Three liars were then most of its current providers, and it showed an invalid block | Lateness goes by when a statement was signed, not by when it arrived. A node that hears only later heartbeats can still misjudge |
| 183731 | A node's target was a heavier branch that nobody signed, on top of its shown block. The providers had moved to another fork, and the node stayed synced 3 blocks from it | A node is also unsynced when a current provider's heavier, undisputed tip is more than 2 blocks away |
| 411478 | Two honest providers of five were on a deep fork of equal work, so they had nothing to dissent from and counted as behind. Two liars were then the majority | A fork of equal work is not behind. 10,000 further seeds passed |
| 489013 | A node restarted while two honest providers of seven were still replaying a deep reorganisation, and declined its nonces. Three liars were most of the rest, and it showed their invalid block | A provider that is replaying signs its tip and dissents without a ledger hash. [cross-check.md](cross-check.md#a-provider-that-is-replaying) has the options |

The last three have tests in `crates/protocol/tests/rules`, which were seen to fail with the fix taken out.

**Since then.** Five more seeds failed. Two were nodes that stayed unsynced. In 1403289 a late refusal of slices ended the
request for the bundle ([swarm.md](swarm.md)). In 2040839 a block was found in the log after its stripes had been asked for. Those
requests stayed open with no deadline, and passed for coming when a revalidation needed the block again; they are now
withdrawn. The other three, 1310083, 3027788 and 3085504, were the checker missing a statement that a host had carried across
a partition. The last 100,000 were not run again after those two corrections, which only excuse; the two seeds were, and pass.
[cross-check.md](cross-check.md#providers-that-come-back) has them, and what `--contested` found.

Seed 9102475 left two nodes unsynced until a long blame would have lapsed. One provider signed the truth and withheld every block, and the other had
been repaired. Parole needs there to be no current provider, so it never came. Extending it to a starved node would give proven liars their
vote back. Instead such a node only fetches from them, since a bundle proves itself.

Seed 9140123 was the checker again. The only provider signed an invalid block and turned honest, and a third of a second later a relay carried its
word across a partition. The promise counts both a word that still stands and one that is carried, but the checker did not count one that was both.

**A wrong guess.** I expected the store's recovery to give most failures. It gave two. Nearly all were in who counts as
current, and in what happens when the set of heard providers changes.

**Can the checkers fail?** With one fault planted in the product for each promise, the 300 seeds of the tests caught
all five, first at seeds 0, 113, 106, 3 and 10. `scripts/planted-faults.sh` repeats that.

## Against real runs, and at full size

Later figures are in [earlier-figures.md](earlier-figures.md#the-model). Before 6797338, at 200 nodes, the model's bytes ratio was within 0.04 of the real one everywhere.
Its waits were within 8% for `wake` and `liars`, and too short by a factor of 1.3 to 2.5 elsewhere. The real runs had a
saturated machine, and the gap is widest where nodes do the most work, so I take most of it for the processor. That is still a
guess: at 2,000 nodes the fleet itself saturates an idle machine, and no run has given each node a core.

A hundred times the nodes adds about half a second to a block's wait. These did not carry over from small runs:

- `reorg-storm` went from 2.06 s to 3.12 s at 50,000, nearly all between the first data and the last. [swarm.md](swarm.md) has the fix.
- The small `release-storm` has a tenth of the history, and hid the cold start. With the whole day, the first 20,000
  arrivals waited 202 s at the median. One that came in the second minute waited 256 s, so the queue was not draining in order
  of arrival, which the fluid estimate of 149 s assumed.
- The small `weeks-away` is two days, which a relay's log just holds, and took 22 s. The full two weeks took 1,397 s for 200 nodes, until [the log grew](swarm.md#how-much-a-relay-remembers).
  Their older 16,000 blocks are 290 GB, or 1,760 s of the providers' lines, and the run took 1,990 s.
- The late copies in `bad-relays` grow with the fleet and the run: 25 at 3,000 nodes and the small size, and 490 at 20,000. Flooders are
  expelled everywhere, come back to the providers about every 10 s, and ask for the same bundle again.

## A mistake

The engine's own test let a host schedule an event for the same instant, from a digest that then stopped changing. It
looped and took all of the machine's memory.
