# What changed with scale

The newest runs come [last](#lost-answers). [earlier-figures.md](earlier-figures.md#on-many-machines) has more of the older ones.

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

On real machines, 43 cuts then lost nothing. A cut that drops no writes would give the same result, so we also ran a shortened
scenario on a build whose wallet never calls `fsync`. Its first cut lost acknowledged items, and the check said so.

## Would a crowd bring a provider down?

A node that misses a provider's heartbeat for 15 s visits it. If the visits delayed the heartbeats, 200,000 nodes could keep
a provider down for good. We ran 14,000 visitors in closed loops against the only provider of 20 nodes, on a loaded machine. It
served 2,800 to 3,700 visits a second, up to 540 more timed out, and its members still had each block within 1.4 s. So nothing was changed.

## The size that we could get

The first plan was 200,000 nodes on 1,000 machines, and we got 50,000. The [whole fleet](#two-hundred-thousand-nodes) ran much later.

At the first attempt, requests for machines were refused four times, and we ended with 87 of 4 cores. At the second, two small
requests were refused and a third was granted. We then asked for 996 more machines in one request, expecting 11 minutes. It took 28,
brought 713, and was charged for the whole time: 536 of our 670 core-hours. What was left would have kept those machines for five minutes,
and `whole-fleet` needs ten. So we let most of them go, and spent the rest on three runs of 20,000 nodes.

The mistake was ours: one request that could not be interrupted, for nearly the whole budget. Asking for 100 to 200 machines at a time
would have shown the slow start early, and left enough for a run of perhaps 100,000 nodes.

What we know about the run itself comes from rehearsals with 203 nodes to a core:

| | One core on loopback, before the CPU work | After it, `7840bab` | Three real machines, `d728b54` |
|---|---|---|---|
| Mean block, p50 | 1.6 s | 1.1 s | 2.6 s |
| Full block, p50 | 8.3 s | 4.5 s | 14 s |
| Reorganisation, p50 | 13 s | 3.9 s | 12 s |

Every promise held in all three. A real machine had 1.6 GB of its 4 to spare, and its record was under 50 KB. Merging 50,000 nodes' records
takes 2 s and 260 MB. These rehearsals squeezed the arrivals into 30 s, which is 7 a second for each core, and two of the three real machines
could not keep up: their slowest starts took 112 s, and spoiled the first blocks' figures too. The scenario's own window is now 240 s.

## The first runs at 20,000 nodes

Commit `8a00aae`, on 81 machines of 4 cores (62 nodes to a core), at the small size, one run each. Every promise held. The last column is
1,600 nodes at 50 to a core, on `13ef6e2`. `release-storm` had the real arrival rate, but a snapshot a tenth of a day old.

| Scenario | p50 | p99 | Worst | Target p99 | Copies | Sent by a provider | Median host's CPU | p99 at 1,600 |
|---|---|---|---|---|---|---|---|---|
| `mean-block` | 1.5 s | 2.6 s | 3.2 s | 1.5 s, **missed** | 15 | 8-11 MB | over 90% at each block | 1.9 s |
| `liars` | 1.6 s | 2.3 s | 2.6 s | 2 s, **missed** | 16 | 1-12 MB | up to 97% | 1.8 s |
| `full-block` | 5.9 s | 8.4 s | 9.5 s | 3 s, **missed** | 13 | 13-23 MB | 97% throughout the wait | 5.9 s |
| `reorg-storm` | 12 s | 13 s | 13 s | 3 s, **missed** | 17 | 12-18 MB | 96% throughout | 11 s |
| `reorg-storm-full` | 42 s | 48 s | 50 s | 6 s, **missed** | 190, **over 20** | 225-290 MB | 97% throughout | over 27 s |
| `wake` | 5.4 s | 11 s | 17 s | 8 s, **missed** | 15 | 13-51 MB | up to 94% | 9.0 s |
| `release-storm` | 1.8 s | 14 s | 15 s | 18 s | 12 | 583-687 MB | 19% on average | 44 s |

The sections below are about these runs, unless they say otherwise.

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
leaves were batched more before the large runs.

The second round of CPU work ([node-cpu.md](node-cpu.md)) was measured on the machines for two scenarios. With 72 nodes to a core instead of 62,
the p99 of `reorg-storm` fell from 13 s to 7.7 s, and that of `full-block` from 8.4 s to 6.2 s. The hosts are still what sets both. A
reorganisation now keeps a machine busy for about 85 ms a node and a full block for about 55 ms, which is half of what they took before.

## Where the model was wrong

- It gives each node a processor of its own. That is right for laptops, and means that these runs can't confirm its waits.
  Nor can they refute them. A fair comparison needs about 5 nodes to a core.
- It never showed **nodes falling back on providers when their relays are short of CPU**. In `reorg-storm-full` a
  provider sent 190 copies of one block, against a limit of 20. With 50,000 nodes at 158 to a core it was 444, but
  that may be a liar's: the five that served bad contents sent four times the bytes of an honest provider. After the
  [work on catch-up](catch-up.md), the same scenario had 14.4 with 3,500 nodes on one machine, at 109 to a core. It has not been repeated on many.
- It has no TCP. The real machines did, with BBR, but with packets of up to 60,000 bytes, which hides slow start.
- It was right about the day-old release storm. With 300 real nodes on one machine, p99 was within 3% of the model's on each of three seeds.

## The run that failed

`steady-peak` mines a full block every 10 s, and a machine of 247 nodes needs about 7 s for each. Nodes that had been
cut off for 65 s had 7 blocks to make up from the 3 s left over, so most were ready only after the blocks stopped, 100 s
after the partition healed. They fetched no more bytes than other nodes. They also applied nothing for most of that time, which
fits a node fetching its 16 newest blocks side by side. The same partition costs 16 s in the model, and 1.2 s with 120
real nodes on 32 cores, where the simulated partition delivers at the instant that it heals.

One node broke promise 2's bound of 120 s, by 2 s. Its machine had lost power, gave that node's first reply only 38 s
after coming back, and later ran out of disk. We took this for the lab's overload, but that was an inference.

The run was made once more, on `8b125cc`, with the same file, size and seed, and with faults of the same kinds at nearly the same seconds. The
machines differed: one core and 70 nodes each, so that no disk filled. 2,308 nodes were cut off instead of 1,976, 699 and 3 providers lost
power instead of 741 and 2, and about 560 nodes and 2 providers were destroyed instead of 494 and 2.

It passed, but the return was still slow. The slowest cut-off node took 106 s from the healing, and on the slower machines nodes
again showed no new block for over a minute, with the core at 100%. Machines that were not cut off followed the same blocks at about 70%.
We have no profile from those machines, but arithmetic is enough to explain it: 7 missed blocks are about 49 s of work for a core that has 3 s
to spare in every 10. The same partition on loopback, with 190 cut-off nodes on one core, took 28 s at the median and 56 s at worst.

That explanation was only half right. Starved nodes also fetched each block two or three times, which [catch-up.md](catch-up.md) describes and
fixes. The fix was measured on one machine only.

## Faults in the lab that only size showed

- The full node read its clock a moment before it stamped new blocks. Across a tick, the checker timed nodes against the
  old tip, and a deep reorganisation "took" 0.00 s. A record like that is now refused. Only that one event had it, of all
  the records behind the published figures, and its wait is not among them.
- Replies from before time zero were all stamped 0, and so were held against blocks that funded the traders later. It took
  1,000 nodes to make the set-up slow enough. They are now checked for their content alone.
- On many machines the first counters were stamped just after zero, so the replay at start-up counted as bundles
  received, and the bytes ratio came out at 0.3.
- One of 30,000 random seeds, 8012899, seemed to break promise 3. The checker measured an invalid branch's lead by height, against a taller
  chain that only tied in work. It now counts work, as the specification does, and the same 30,000 pass.

## The home world on a bad day

One machine holds about 3,000 nodes, and the model has no kernel, no QUIC and no disk. So these questions need many machines:

1. Do real providers, monitors and relays keep the promises when 200,000 real nodes with wallets start from a release, follow blocks and go through a
   6-block reorganisation, while four providers are down or lying?
2. Is a provider's load flat? Between arrivals, its bytes and CPU for each block should be the same at 20,000 nodes and at 200,000.
3. Does anything collapse that the model does not know of, such as a provider's socket, its door or its lookups at 1,000 arrivals a second?
4. With packets of 1,500 bytes, do traders keep every acknowledged order when machines are cut off or lose power at a full block or a reorganisation?
5. How far are the waits of nodes with cores to spare from the model's?

`home-fleet` asks all but the fourth, which is for `home-fleet-outage`. The lab needed four changes first:

| Problem | Change |
|---|---|
| Each process was given the line of every host that takes TCP: megabytes each at full size | On many machines it reads one machine's list when it dials |
| Paying every wallet takes 250 blocks, which every node would then fetch | At most 4,000 wallets and the buyers are paid |
| Providers shared machines with the base chain and the monitors | Each can have its own |
| Saturated hosts hid the product's waits | A sample of machines with a twentieth of the nodes, and each machine's waits beside its load |

The machines were virtual, with packets of 1,500 bytes. Their traffic went through tunnels that use their own cores, at a few hundred Mbit/s each, and their processors differ in speed.
Each honest provider had 4 cores, and all of them called one full node on another machine. No run had proofs. Each figure is from one run, with seed 1.

### Twenty thousand nodes

`home-fleet` ran on 46 machines, with the product of `ba97ac05` and 103 nodes to a core. Every promise held over 607,469 replies.

| Wait | All nodes, p50 and p99 | The sample of 165 nodes |
|---|---|---|
| A start from the release, 95 a second | 1.5 and 5.4 s | 1.4 and 4.0 s |
| A nap | 1.9 and 10.6 s | 1.5 and 6.7 s |
| A mean block | 5.6 and 8.0 s | 3.4 and 6.0 s |
| A full block | 22 and 30 s | 11 and 23 s |
| The reorganisation | 24 and 33 s | 12 and 28 s |

- **The sample does not time the product at a block.** We expected it to, but its relays are on the crowded machines. A full block is over 300 MB for one of those, each way.
  Starts are nearer the truth, since those machines were then about half busy.
- **Providers' load was not flat.** They sent up to 71 copies of one block.
- **Provider 0 used 40% more CPU** than the two others that we looked at, since every node dialled it first. Nodes now begin with a random one.
- **All 500 purchases failed, by a fault of the lab.** Only providers beside the base chain were given the book, and none was. That is fixed.

### The run with traders failed

`home-fleet-outage` ran twice on 64 machines, with 91 nodes to a core. The 240 traders had 7 to a core. From second 73, just after a full block, about 1,730 nodes were cut off for a minute.
As many nodes and one provider lost power at second 77, and again at second 195, just after the reorganisation.

| | `9f572779`'s lab on `761022bc` | `cafcc82d`'s change on `12ec7302` |
|---|---|---|
| Balances checked, and wrong | 1,008,558, none | 1,485,029, none |
| Confirmed swaps. No acknowledged order was lost, and all books added up | 2,449 | 2,229 |
| Nodes that were unsynced for over 120 s beside an honest provider (promise 2) | **19,776 times** | **9,839 times** |
| Stale blocks shown as current (promise 2) | None | **One** |
| Waits for a block that had not ended when the run did | 50,221 | None |
| Most copies of a block from one provider | **1,553** | **882** |
| Hits of a live quote whose maker could not be reached, of 3,600 | 1,581 | 1,613 |

The first run also had two faults of our own. Half the nodes had not started by time zero, and data disks filled from about second 180. The second began with the fleet synced on the machine that we
checked, and only the machines that lose power kept the small disks. So the columns do not show what the product's changes gained.

**What saturates the machines.** One was a quarter busy until the traders began, and fully busy from then on, with about 1,000 threads waiting. Every relay carries the book, and
[its notes](offer-book.md#a-busy-markets-news) cost 2 to 3% of a core. We guessed that a quarter of the notes would be enough, and it was not. In the second run's profile
the network threads had 41% of the time, the services' 26%, and the tunnel and the machine's own upkeep 20%. No function had over 3%.

**Why that is the product's fault too.** A laptop has 360 times a node's share of those cores. But [starved nodes swamped the providers](bugs/starved-fleet-swamps-providers.md), and so harmed nodes that were not starved.
Each honest provider sent about 3.4 GB in the second run, which is 270 s of its line. The sample's median block took 2.7 s, but its p99 was 121 s.
The frozen provider had little to send, and [one restarted node believed it](bugs/stale-minority-is-believed.md).

### The same run after the fixes

Both of these runs had the product of `c73e5f78`, with the stale minority's fix and [two changes for overload](starved-fleet.md). The scenario, its seed and the times of the faults were as before.
The third had machines like the first two's. The fourth had twice the cores for the fleet, and six for each provider, to learn whether starved hosts alone break the promise.

| | Third: 91 nodes to a core | Fourth: 46 to a core |
|---|---|---|
| Balances checked, and wrong | 1,545,275, none | 1,857,191, none |
| Confirmed swaps. No acknowledged order was lost | 2,338 | 3,547 |
| Stale blocks shown as current | None | None |
| Unsynced for over 120 s | **13,005 times** | Never |
| A mean block, p50 and p99 | 105 and 350 s | 4.9 and 51 s |
| Most copies of a block from one provider | **999** | **99** |
| The median machine's CPU at about second 200 | 100% | 91% |

**The two changes for overload gained nothing here.** The fourth run does not make the third pass, and [its bug](bugs/starved-fleet-swamps-providers.md) stays open.
We first told the merge that the fourth run's partition had lasted until second 135, and it reported a node that was synced at 134.9. The healing had in fact begun at 133.0 and ended at 134.2. With the former, it reports nothing.

### Two hundred thousand nodes

We went on although that bug was open. The fourth run had passed, and so had `home-fleet` at 103 nodes to a core, whose hosts rest between blocks. **We expected slow blocks and no collapse, and were wrong.**

The same build played `home-fleet` once, on 254 machines with 1,926 cores. The fleet's had 110 nodes to a core, the sample's 15, each live provider six cores and each monitor two. The arrivals took 320 s, which is 594 a second.
The machines came in steps of at most 64, which took about 100 s each.

**No answer was wrong or stale, in 8,612,258 balances. But the fleet stopped, and had not recovered when the run ended.** Nodes were unsynced for over 120 s 224,859 times, which breaks promise 2.
Four of 500 purchases bought, and no node followed the reorganisation in its 110 s.

The next two tables are from every ninth of the fleet's machines, or 22,075 nodes. They leave out one machine whose links failed early.

| Starts from second | Nodes up by then | Until synced, p50 and p99 | Until both totals | A provider's machine, CPU |
|---|---|---|---|---|
| 60 | 0 | 1.4 and 7.4 s | 1.4 and 7.5 s | 40% |
| 140 | 47,500 | 1.0 and 2.7 s | 1.1 and 2.8 s | 39% |
| 180 | 71,000 | 1.7 and 4.9 s | 1.8 and 7.0 s | 43% |
| 220 | 95,000 | 2.9 and 7.8 s | 3.4 and 10.7 s | 52% |
| 260 | 119,000 | 5.5 and 10 s | 6.4 and 88 s | 54% |
| 300 | 142,500 | 10 and 43 s | 45 s and never | 63% |
| 340 | 166,000 | 10 and 101 s | Never | 70% |

| Second | 390 | 410 | 430 | 450 | 470 | 500 | 560 | 620 | 670 |
|---|---|---|---|---|---|---|---|---|---|
| Nodes synced | 97% | 94% | 9% | 51% | 69% | 47% | 0 | 0 | 0 |

The full block came at second 395, mean ones every 20 s from 440, and the reorganisation at 565. The answers to the five questions:

1. **The promises of safety held, and that of progress did not.**
2. **A provider's load is not flat.** At a steady rate of arrivals its CPU rose by three quarters as the fleet grew. Starts slowed from 70,000 nodes on, with the two hosts that we looked at only 60 to 80% busy. So starved hosts are not the whole cause.
3. **The providers' links collapsed, and not their processors.** Honest ones sent only 16 to 25 copies of a block, and the liar 88. But callers sent each honest one 8.8 to 14 GB, where its line carries 7.8 GB in that time.
   Seven of the ten honest ones lost calls to the full node, which share that tunnel. A volunteer's full node is on the same machine, so that part is the lab's. We can't tell how far the tunnels brought the collapse forward.
   The dead provider's address got 13 million packets, and the hung one's 56 million. [The bug's file](bugs/full-fleet-does-not-recover.md) has what is known of the cause.
4. Traders kept every acknowledged order in all four runs of 20,000.
5. **The sample says little.** Its starts took 3.1 s at the median and 19 s at the p99, and its full block 33 and 57 s. With 10,000 nodes, the model's p99 in this scenario is 4.2 s for a start and 1.6 s for the full block. It has not played it with 200,000.
   Its lines drop nothing when full, and it charges a dial for only one packet. It has not been corrected for either.

Six of the sample's machines, with 44 nodes each, sent 2.2 to 3.6 GB. One with 883 nodes sent 14 GB. So relays with cores to spare did about four times their share.

## With datagrams and tables

Since that run, nonces go by datagram, dials have [a budget](gate.md), and relays serve the index. The lab now [measures the providers' load](lab-load.md). None of it had run on more than one machine.
One machine holds about 3,000 nodes, and a scaled fleet of 220 has only 22 relays. So these questions need many machines:

1. Does `home-fleet` keep every promise with 10,000 nodes that each stand for 20, on hosts as crowded as the full fleet's will be?
2. What is a provider's line offered in each phase, and for which reasons do nodes call? What grows with the fleet?
3. Do a host's processor, memory, disk and tunnel carry 110 nodes to a core through the wake of the whole fleet?
4. If so, do 200,000 real processes keep every promise?
5. Do traders keep every acknowledged order when machines are cut off and lose power at peak trading?

### Ten thousand nodes

The first run had the product of `7e3ba128` on 31 machines, with 112 nodes to a core and packets of 1,500 bytes. Each node stood for 20, and there were 100 buyers in place of 2,000.

**The scenario's full size does not fit such machines,** as a rehearsal on loopback showed. A node that starts from a release 240 blocks old fetches 24 MB and ends with 76 MB on disk, which is 57 GB for a machine that has 24.
So every run here has `--size small` and no proofs, like the one that collapsed: 50,000 entries, and a release that is 12 blocks older than the blocks that fund the wallets.

**Promise 2 broke 4,531 times, all after the wake of the whole fleet.** No answer was wrong. The wake took 122 s at the median and 261 s at the p99, and the hosts were saturated for 330 s. Then the fleet recovered by itself.

| Cause | Whose | What we saw |
|---|---|---|
| Every relay checked the book's 3,000 offers again | The product's | The service threads took 15 to 35% of the hosts |
| Late answers drew repeats and dials | The product's | For the full fleet, 1.4 million questions and 310,000 dials a second |
| The machines had 16,384 ephemeral ports, and a `random-ports` router takes one for each peer of each socket | The lab's | They ran out at second 835, and the kernel's search for a free one took 44% of a host. We widened the range at second 890, and the routers then held up to 29,000 |
| Other tenants took up to 46% of some machines' cores | The machines' | No run queue shows that, so the lab now adds stolen time to a wait's delay |

We first took the ports for the whole cause, but the jam outlasted the wider range by 220 s. An idle host was 15% busy, which leaves a node about 450 ms of CPU for a wake that is spread over a minute.

With the book on dialable relays alone, and with [turns at the providers](../docs/spec/connections.md#turns), 660 nodes on six local cores woke in 1.0 s at the median and 7.7 s at the p99. Those cores were 75% busy, and have no tunnels to run.
So the next question is whether the borrowed machines carry that wake. It needs only the wake, and six crowded machines.

### The wake alone, and the whole scenario again

Both runs had 5,400 nodes that each stood for 37, at 112 to a core, and two machines of eight cores for all the servers.

| | The wake alone, on `9ec154a8` | All of `home-fleet`, on `b7c3ee52` |
|---|---|---|
| Promises | All held | All held, over 469,581 balances. All 54 buyers bought |
| The wake, p50, p99 and worst | 6.6, 44 and 51 s | 15, 57 and 71 s |
| A start; a mean block, p50 and p99 | | 1.2 and 5.9 s; 5.0 and 6.1 s |
| The full block; the reorganisation | | 15 and 18 s; 14 and 18 s |
| The most that an honest provider's line was offered in the wake, in and out | 26 and 121 Mbit/s, over 10 s | 30 and 99 Mbit/s, over 20 s |

All these waits are void, and the hosts were over 90% busy throughout the wake. We ran 5,400 nodes and not 10,000, to keep the budget for the full fleet.

A wake costs about 600 ms of CPU on these machines, against 380 ms on loopback. The network threads take 61% of a host, the tunnel 9% and the machine's own upkeep 7%. No function of ours has 1%.

### Two hundred thousand nodes again

We went on, and took the wake for the main risk. **That was wrong: the fleet jammed at the full block.**

`home-fleet` ran once, with seed 1 and the product of `d2da571e`, on 256 machines with 1,972 cores. 232 machines of eight cores had 108 nodes to a core, and the sample's six had 11. Each live provider had six cores and its own full node.
Packets had up to 1,500 bytes. The machines came in three steps of 76 to 100, and each step took under 100 s. Six records were taken while their runners were still ending, so the merge had `--power-loss`.

**No answer was wrong for its block, in 18,742,989 balances. But promise 2 broke in two ways.** Nodes were [unsynced for over 120 s](bugs/late-heartbeats-jam-the-fleet.md) 191,553 times, and
48 [said that they were synced at a stale block](bugs/jammed-node-stays-synced-too-long.md). The report names only the first five violations, so we first took all for the former kind. No other promise broke, and no node of the sample broke any.
Of 2,000 buyers, 262 bought.
Unlike the first full fleet, this one had nearly recovered at the end.

| Second | 300 | 500 | 515 | 525 | 560 | 600 | 685 | 840 | 940 | 1,000 | 1,060 | 1,138 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Crowded nodes that were synced, % | 99 | 99.7 | 99 | 11 | 14 | 0.5 | 26 | 17 | 46 | 73 | 89 | 97 |
| The sample's | 100 | 100 | 100 | 100 | 100 | 84 | 100 | 90 | 100 | 100 | 100 | 100 |

The full block came at second 509, the reorganisation at 572, the purchases from 600, the sleep at 690 and the wake from 770. Nearly all of the 6,385 nodes that were unsynced at the end were on ten machines.
We looked at eight of those, and other tenants had 25 to 54% of their cores. One machine lost touch with most of its peers during the starts, and all 1,028 violations before the full block are its nodes'. We left it in.
Starved runners played steps late: one node that we traced went to sleep about a minute after its time.

**Every wait is void,** the sample's too. Waits that the sleep cut short are left out, which flatters the rows that have many.

| Wait | All nodes, p50 and p99 | Cut short | The sample of 259 nodes |
|---|---|---|---|
| A start from the release, 531 a second | 1.7 and 9.5 s | 405 | 2.0 and 16 s |
| The liar's block | 7.1 and 16 s | 554 | 2.7 and 3.4 s |
| The full block | 67 and 197 s | 43,454 | 5.7 and 8.4 s |
| The reorganisation | 113 and 138 s | 106,871 | 40 and 42 s |
| The wake | 158 s and never | 2,544 | 7.4 and 45 s |
| The quiet blocks | 24 s and never | 20,413 | 6.0 and 25 s |

**Until the full block, a provider's load was flat.** While the fleet grew from 20,000 to 190,000, the mean honest line was offered 3 to 5 Mbit/s in and 3 to 7 out, and under 2 afterwards.
The scaled run had given 3 to 4 and 3 to 8, so scaling predicts that part well. The provider that hides transactions sent about 40 Mbit/s meanwhile, which we have not traced.

#### What set it off

| A crowded machine in the ten seconds after the full block | Among 9 machines | Among 256 |
|---|---|---|
| Packets a second, in and out | 60,000 and 59,000 | 28,000 and 36,000 |
| Mbit/s in | 402 | 140 |
| Its one tunnel thread, as a share of a core | 69% | 83% |
| The tunnel's CPU for each packet | 5.8 µs | 11.7 µs |
| Its cores that were busy, and stolen | 96 and 6% | 94 and 13% |

With 255 peers, a tunnel carried a third of the bytes. We guess that it batches less. Over all machines, **23% of the packets that were sent in those ten seconds had not arrived**, and 17% in the next twenty. The kernels counted under 2% as dropped, so the lab's
`host_loss` can't see this. The small runs had the same nodes to a core but not the same peers to a tunnel, and that was our mistake.

Heartbeats share those links with the block. Between seconds 515 and 525, nine nodes in ten stopped being synced, and the providers' inflow rose from 2 to 120 Mbit/s. The providers kept their members and signed on time meanwhile.

#### What kept it going

The calls are the product's, and the full tunnels are the machines'.

| For the whole fleet, in each second | Before the block | Seconds 520 to 540 | 620 to 680 |
|---|---|---|---|
| Probes | 10,000 | 336,000 | 91,000 |
| Questions of rounds and polls | 270 | 164,000 | 288,000 |
| Dials to providers | 10,000 | 157,000 | 169,000 |
| Callers that one honest provider served | 25 | 524 | 29 |
| Questions that it answered, and shed | 135 and none | 5,800 and 19,000 | 11,800 and 14,000 |

- **A node that hears no provider through its relays asks all 14, by datagram and by dial.** Turns spread the calls for blocks, but not these. When relays are late everywhere, 200,000 nodes do that within seconds of each other.
- **A provider then serves almost nobody by dial.** Each was dialled about 12,000 times a second, and served 15 to 50 callers. The mean line was offered about 67 Mbit/s, and the two network threads that we looked at later were a fifth busy.
  Its kernel ignores callers while it is swamped, and its own tunnel was full too, at 67,000 packets a second. We can't tell those two apart.
- **The calls keep the hosts and tunnels full.** They stayed about 90% busy until the sleep, three minutes later. At second 915, 39 of 96 nodes on one machine said `no_provider`, with 1.4 relays each, and 29 of those had yet to learn their reach.
- Purchases failed because no provider said whether the coins were unspent, or because the node never answered.

Nodes with cores and links to spare were slowed, but stayed synced nearly throughout. So we expect no such jam of laptops at a full block, but have not shown that. Any event that delays the swarm's heartbeats everywhere would make the same calls.

A starved runner also dates calls too early, by up to 20 s here, since it reads the clock before it reads the machine's load. The providers' own figures are on time.

#### What the next large run must change

1. In the product, bound the fleet's probes, rounds and dials when every provider seems silent at once, and let a swamped provider still serve callers. Until then, another run would measure the same jam.
2. Rehearse with the large run's links, the providers' too, and not only with its crowding.
3. Send fewer packets through each tunnel. The borrowed machines have at most eight cores, and over 256 of them delay packets. So about 100,000 nodes that each stand for two, on 256 machines of four cores, would halve a crowded machine's packets for half the cost.
   Larger packets would not help QUIC. We have tried neither.

### Does a slow link alone set it off?

If the tunnels were the trigger, then 5,400 nodes should jam at a full block once their machines' links are capped at 140 Mbit/s, or lose a fifth of their packets besides. That would show the product's part for a hundredth of the cost.

We played two full blocks on the same build, with 5,400 nodes that each stood for 37. The six crowded machines were capped for both, and lost 20% of what they sent for 30 s from the second.

| Scaled to the full fleet, over the worst 20 s | No cap, on `b7c3ee52` | Capped | Capped, with loss | 200,000 real nodes |
|---|---|---|---|---|
| The full block, p50 and p99 | 15 and 18 s | 27 and 49 s | 19 and 40 s | 67 and 197 s |
| Probes a second | 11,000 | 186,000 | 65,000 | 336,000 |
| Dials to unheard providers, a second | 11,000 | 20,000 | 14,000 | 99,000 |
| Questions of rounds, a second | Under 20 | 2,100 | 1,000 | 161,000 |
| Questions that a provider shed, a second | None | 4,300 | 56 | 19,000 |

**The cap sets off the probes, but not the jam.** Every promise held, and the calls were over within a minute. Most probes were answered, so few became dials and rounds. We did not expect the lossy block to be the milder one, and have not traced why.
The providers' machines were not capped, where the large run's had full tunnels. So our best guess is that the jam needs both late heartbeats and lost answers. The next try should cap both.

### Traders, power cuts and a partition

`home-fleet-outage` ran once on `d2da571e`, with 2,400 nodes at 60 to a core. The 240 traders had 15 to a core, and the servers had one core for every two.
120 traders and 240 other nodes were cut off from second 86 to 146. As many, with a provider and a monitor, lost power at seconds 90 and 208. Those times are 13 s later than in the earlier runs, since we set the faults late.

| | |
|---|---|
| Balances checked, and wrong | 196,614, none |
| Confirmed swaps. No acknowledged order was lost, and all 240 books added up | 2,538 |
| Stale blocks shown as current | None |
| **Unsynced for over 120 s, which breaks promise 2** | **139 times**, none of them a trader |
| Most copies of a block from one provider | 112 |

The median machine and the busiest server were fully busy from about second 30 to 330, so every wait is void. A block comes every 15 s here. We did not run it again with more cores.

### What the machines cost

| Run | Cores | Thousand core-seconds |
|---|---|---|
| 10,000 nodes | 127 | 176 |
| The wake alone | 66 | 31 |
| 5,400 nodes | 68 | 89 |
| 200,000 nodes, of which 435 went on getting the machines and 76 on fetching the records | 1,972 | 3,133 |
| Traders | 63 | 40 |
| Capped links | 68 | 45 |

Merging the full fleet's 150 MB of records took 100 s.

## Lost answers

About 23 core-hours were left, which is a thirty-seventh of what the last full fleet cost. One machine could not answer these, since its processes share one loopback and it was saturated by other work:

1. Does the jam appear in a scaled fleet when the providers' links, too, are capped and lossy at a full block? Do the cures end it, and keep every promise?
2. [Where does the main job's time go](where-the-time-goes.md) among a thousand real nodes with cores to spare?
3. [Does the model's `all-wake` hold at 200,000?](large-model-runs.md#the-wake-and-the-liars-at-200000) On the shared machine it got under one core, and it needs about four core-hours and 60 GB.

### The jam on nine machines

1,728 nodes each stood for 116, on eight machines of two cores, which is the large run's 108 to a core. One machine of six cores had all the servers. Packets had up to 1,500 bytes.
From second 43 the fleet's machines were capped at 35 Mbit/s, which is the large run's share for each node, and the servers' at 140. Until second 228, **every machine also lost 20% of what it sent.** The caps stayed.

```toml
run = { scale = 116, linger_s = 10, give_up_s = 120 }
homes = {}
world = { live_outputs = 50_000, snapshot_age_blocks = 12, offers = 3_000, full_nodes = "own" }
step = [
  { at_s = 0, do = "kill", providers = [1] },
  { at_s = 0, do = "pause", providers = [2] },
  { at_s = 0, do = "lie", providers = [3], lies = ["omit", "wrong-ledger-hash"] },
  { at_s = 0, do = "lie", providers = [4], lies = ["frozen"] },
  { at_s = 5, do = "mine", event = "block" },
  { at_s = 50, do = "mine", size = "full", event = "full-block" },
  { at_s = 113, do = "reorg", depth = 6, blocks = 7, event = "main" },
  { at_s = 141, do = "purchase", nodes = "all", count = 40, over_s = 60, event = "buy" },
  { at_s = 176, do = "mine", event = "late-block" },
  { at_s = 239, do = "mine", repeat = 2, every_s = 63, event = "quiet" },
]
```

We played it three times, with seed 1. The last two ran on the same machines, the one with [rests](rests.md) first. The hosts were about 90% busy, so every wait is void. Calls are for the full fleet, in the worst 20 s.

| | `ea6ccd31` | `f194a1ac`, with the stale node's fix | `ff9c006d`, with rests too |
|---|---|---|---|
| Wrong or stale answers, in over 60,000 replies | None | None | None |
| **Unsynced for over 120 s, which breaks promise 2** | **458 times** | **340** | **206** |
| Synced at seconds 70, 130, 180, 230 and 280, % | 2, 2, 42, 76, 98 | 0, 2, 41, 80, 100 | 6, 3, 61, 92, 100 |
| Synced over the whole run | 65% | 65% | 73% |
| A node's longest time unsynced, p50 and p99 | 75 and 217 s | 73 and 204 s | 55 and 202 s |
| The reorganisation, p50 and p99 | 97 and 179 s | 98 and 164 s | 72 and 167 s |
| Bought, of 40 | 18 | 19 | 25 |
| Dials to unheard providers, a second | 134,000 | 123,000 | 41,000 |
| Probes a second | 201,000 | 176,000 | 265,000 |
| Callers shed, in all | 1.8 million | 2.0 million | 0.4 million |
| The mean honest line was offered, in | 90 Mbit/s | 91 | 62 |
| The mean block before any cap, p50 | 17 s | 17 s | 13 s |
| The hosts' time that other tenants took | 12% | 13% | 11% |

- **The jam appears once answers are lost too,** for a 250th of the large run's cost. Nearly every node was unsynced within 20 s of the full block, and about half the purchases failed. We changed the servers' cap, their loss and the loss's length together, so we can't say which matters.
- **Rests help, and are no cure.** They cut the dials to a third, and the median node's stall by a quarter. The slowest hundredth gained nothing. The last two rows suggest that a part of the gain may be the hosts'.
  In the middle run, six machines were also still settling at time zero, where at most two were with rests.
- **The release has no rests,** for [their price in promise 3](rests.md). The middle column is the nearest to it.
- **This jam did not keep itself going.** The share of synced nodes rose after each event while the loss lasted, and was 98% or more 50 s after it ended, under the same caps.
- **Providers' doors were not what held it.** After the first 40 s each honest one served 2,000 to 3,900 callers a second without rests, and shed few but at the reorganisation. So the large run's 15 to 50 were probably its tunnels'.
  What remains looks like the blocks' own bytes on links that lose a fifth of all packets, and the hosts' cores. We did not trace a slow node.
- Most of the failed purchases that the reports name found nothing to buy, and said that the node had not heard all of the book.

| Run | Cores | Thousand core-seconds |
|---|---|---|
| The main job, with 1,000 nodes | 30 | 15 |
| The jam, three times | 22 | 37 |
| The model | 32 | 31 |
