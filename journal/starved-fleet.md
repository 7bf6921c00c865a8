# A starved fleet

**Problem.** Among [20,000 real nodes on saturated machines](scale.md#the-run-with-traders-failed), each honest provider sent 3.4 GB, and nodes with cores to spare were unsynced for minutes.
We tried seven changes, and kept two that each remove a cause: upload queues take turns by bytes, and an overloaded node does not widen its feeds.
Those help starved nodes, but hardly lighten the providers' lines, which took [a later change](gate.md#a-starved-fleet). Each figure is from one run, with seed 1 unless others are named.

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

**The model hid a node's lateness.** Its timers fired on time however busy the thread was, so no rule that rests on lateness had ever run in it. They now wait for the thread. That alone moved the time synced by up to 6 points in five worlds,
and from 15 to 39% in the last world of the first attempt. Every figure below has that change.

## What we kept

World A has 300 nodes that are 1,500 times as slow, and 14 providers on 2 Mbit/s. World B has 600 that are 3,000 times as slow, and 3 providers on 4 Mbit/s. In both, 4% of the nodes are not slowed.

| World | Changes | Time synced | Busiest provider, Mbit/s | A healthy node's longest wait after a nap |
|---|---|---|---|---|
| A | None | 44% | 0.7 | |
| | Both | 63% | 0.7 | |
| B, seeds 1 to 3 | None | 66, 65 and 41% | 2.5, 2.5 and 2.1 | 12 s, 27 s, and 16 of 24 never ended |
| | Turns by bytes | 68, 65 and 67% | 2.6, 2.4 and 2.5 | 18, 29 and 13 s |
| | Both | 65, 64 and 61% | 2.5 each | **36**, 28 and 25 s |
| B, seed 1 | No wider feeds | 65% | 2.5 | 23 s |
| 500 homes 2,000 times as slow, with B's providers | None | 71% | 3.1 | 5.7 s |
| | Both | 75% | 2.7 | 3.8 s |

Narrow feeds cost 1 to 5 points with 3 providers, whose statements are few. We kept them because the real roster has 14. Neither change touches what a node may show: it still visits each provider that it has not heard for 15 s.

## Resting did not pay

**[A rest between stalls](attempts/rest-after-stalls.patch).** An overloaded node that stalls twice in 30 s stays unsynced and sends no nonce until those are over. It then wakes afresh, so every provider has a whole round.
We held about 95 real nodes to a small part of one core, on a machine that was saturated by other work.

| Without and with the rest | Dials to providers | Time synced | Five healthy nodes' longest wait |
|---|---|---|---|
| One run after the other | 20,200 and 17,500 | **39 and 15%** | 17 and 10 s |
| Side by side | 27,500 and 21,900 | 21 and 25% | **9 and 17 s** |

We had expected it to halve the dials. But each rest ends in 14 more, a resting node soon stops counting as overloaded, and the visits for late heartbeats and rounds were as many as before.
A fifth fewer dials is not worth half a minute in which a busy laptop says that it has no provider.

**A rest from visits.** An overloaded node that was unsynced waited three times as long before it asked an unheard provider. Beside the two changes, that took A from 63 to 67% synced and B from 65 to 61%, and no provider sent less.
It would also need a round before the node turned synced again, which the trial left out.

**Shedding the book's notes** would have removed the load of that real run, and was not built. A relay that drops notes must stop telling buyers that it is sure of its book, and the comparison every 20 s would fetch the same listings anyway.

## The first attempt

[It had six changes](attempts/overloaded-nodes.patch), among them the two that we kept. Its section for the manual has the rules.

| Modelled world | Time synced, before and after | Busiest provider, Mbit/s | A healthy node's longest wait after a nap |
|---|---|---|---|
| A | 44 and 72% | 0.8 and 0.6 | |
| B | **65 and 56%** | 2.7 and 2.3 | 14 and 7 s |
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

### Variants of it

| Option | Why not |
|---|---|
| [A quarter of the line for all visitors' copies](attempts/paced-visitors.patch), whose core the patch shows | B's providers sent only 2.0 Mbit/s. But healthy nodes wait in the same queue, and in one real run 23 of their 70 waits never ended |
| Whole bundles whenever a node is overloaded | Two or three points of time synced in three worlds, and a longest nap of 23 s in place of 7 in one. Keyed to the mean lateness, it took A from 77 to 92%, and the 500 homes from 74 to 69% |
| Asking an unheard provider after 40 s | It halved those visits in A. But relays could then hide the only honest provider for longer than promise 2 allows |

### What it cost on other days

| p99, before and after, with the first option above in place of the share | |
|---|---|
| `no-good-relay`, 2,000 nodes | 9.5 and 9.3 s |
| `home-block`, 400 nodes | 1.22 and 1.27 s |
| `home-wake` | 9.6 and 9.5 s |
| `release-storm` | 8.9 and 8.6 s |
| `slow-laptops` | 9.7 and 9.8 s |
