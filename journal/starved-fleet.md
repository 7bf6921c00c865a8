# A starved fleet

**Problem.** Among [20,000 real nodes on saturated machines](scale.md#the-run-with-traders-failed), each honest provider sent 3.4 GB, and nodes with cores to spare were unsynced for minutes.
[These changes](attempts/overloaded-nodes.patch) ease that in some worlds and worsen it in others, so they are not in the product, and [the bug](bugs/starved-fleet-swamps-providers.md) is open. Every figure is from one run with seed 1.

## What fills the lines

- **Visits are a large part.** The frozen provider's machine had no blocks to give, and still sent and received 0.9 GB. An honest one's sent 3.8 GB, with the set-up. Its 4 cores were two thirds busy, and its sockets dropped 40,000 datagrams.
- **Replies waited behind bundles.** The queues took turns by the message, so each header or lookup waited for a part of up to 160 KB. By arithmetic a full line then carried about 100 replies a second.
- **Starved nodes make work for themselves.** We held about 190 real nodes to a small part of one core for 110 s, which is far less than the large run gave them, and counted their dials.

| Dials to providers | Count |
|---|---|
| After 1,232 stalls that were taken for sleeps | 19,000 |
| For late heartbeats and headers | 10,600 |
| For rounds | 4,100 |
| After a supposed outage | 1,100 |
| For blocks | 400 |

They also expelled 1,420 honest peers, and dialled relays 10,400 times. We had expected duplicate fetches to explain the bytes ratio of 10. But the ratio counts every byte against the few blocks that were applied,
and in the model unused block data is a fifth of what is used.

**The model hid a node's lateness.** Its timers fired on time however busy the thread was, so no rule that rests on lateness had ever run in it. With the patch they wait for the thread. That alone moved the time synced by up to 6 points in five worlds,
and from 15 to 39% in the last world below. "Before" has that change.

## What each change gains

The patch's section for the manual has the rules. In the first four worlds, 4% of the nodes are not slowed.

| Modelled world | Time synced, before and after | Busiest provider, Mbit/s | A healthy node's longest wait after a nap |
|---|---|---|---|
| A: 300 nodes 1,500 times as slow, 14 providers on 2 Mbit/s | 44 and 72% | 0.8 and 0.6 | |
| B: 600 nodes 3,000 times as slow, 3 providers on 4 Mbit/s | **65 and 56%** | 2.7 and 2.3 | 14 and 7 s |
| B with 1,500 nodes | **57 and 45%** | **2.1 and 2.5** | 25 and 21 s |
| 500 homes 2,000 times as slow, 3 providers on 4 Mbit/s | 67 and 72% | 3.1 and 2.5 | 14 and 8 s |
| 300 homes 3,000 times as slow, 14 providers on 100 Mbit/s | 39 and 51% | 0.3 and 0.3 | |

With the changes switched off in a later build, the busiest provider of B sent 2.5 Mbit/s, so its gain may be half as large.
The naps are few, and their longest is noisy: before the model's timers changed, it was 6 s in B and 4 s among the 500 homes.

| Change | By itself, in trial builds |
|---|---|
| No wider feeds | A: 44 to 67% synced. It is the largest gain |
| More patience with peers | A: 64 to 74%. **B: 61 to 55%**, and 55 to 46% with 1,500 nodes. Our reading is that replacing slow relays is how nodes find the few quick ones |
| Fewer rescues | B: half as many visits for blocks, and **61 to 55%** synced |
| Turns by bytes | B: the longest nap went from 8.3 to 4.1 s, which is within that noise. A rule test shows the mechanism |
| A quarter of the line for overloaded visitors | B: 2.6 to 2.3 Mbit/s, and 3.1 to 2.5 with 1,500 nodes |
| One wake in 30 s | Not measured alone. The model has no stalls |

The real nodes on one core showed no clear gain. Three runs without the changes were synced for 19, 26 and 19% of the time, and one with them for 18%. The ten healthy nodes' longest wait was 31 to 34 s in all four.
In that one run providers sent about a quarter less. Other work shared those cores, so the runs compare badly.

## Not chosen

| Option | Why not |
|---|---|
| [A quarter of the line for all visitors' copies](attempts/paced-visitors.patch), whose core the patch shows | B's providers sent only 2.0 Mbit/s. But healthy nodes wait in the same queue, and in one real run 23 of their 70 waits never ended |
| Whole bundles whenever a node is overloaded | Two or three points of time synced in three worlds, and a longest nap of 23 s in place of 7 in one. Keyed to the mean lateness, it took A from 77 to 92%, and the 500 homes from 74 to 69% |
| Asking an unheard provider after 40 s | It halved those visits in A. But relays could then hide the only honest provider for longer than promise 2 allows |

## What it costs on other days

| p99, before and after, with the first option above in place of the share | |
|---|---|
| `no-good-relay`, 2,000 nodes | 9.5 and 9.3 s |
| `home-block`, 400 nodes | 1.22 and 1.27 s |
| `home-wake` | 9.6 and 9.5 s |
| `release-storm` | 8.9 and 8.6 s |
| `slow-laptops` | 9.7 and 9.8 s |

## What is left

A node that hears no heartbeats visits each provider about every 16 s. For 200,000 nodes that is 12,500 callers a second, and the door sheds healthy ones with the rest.
An overloaded node that is unsynced anyway could rest, as it now does between stalls. That would be safe, and was not built.
Nodes that are not overloaded, or that have had nothing for a minute, can still fill a provider's line.
