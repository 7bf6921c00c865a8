# full-fleet-does-not-recover: once most of a full fleet is unsynced, its calls keep it so

- **State:** fixed
- **Test:** `lab/model/tests/overload.rs::a_full_fleet_recovers_from_a_long_sleep_on_a_bad_day`
- **Found by:** [200,000 real nodes](../scale.md#two-hundred-thousand-nodes) on saturated machines

A full block saturated the machines at second 395. No sampled node was synced from second 560 to the end at 675, although the machines had time to spare again. No answer was wrong.
220 real nodes on scaled lines then showed a collapse on one machine. After a stop of 5 s each provider was offered 19 times its line, and 113 nodes were unsynced at 240 s.
**It is not shown that the large run failed for the same cause, and that run has not been repeated.**

**Cause.** A stop dropped every anchor, so only a visit could end it. A dial that gets no reply sends 12,900 bytes, and a node that heard no majority made no sparing ones. Most reasons for a dial shared no back-off. So doubt made load, and load made doubt.

**Fix.** [One gate](../gate.md) keeps a budget for all dials to each provider. Dials are sparing after any failure, and a provider rations its replies to knocks. A stall keeps the anchors.

**Cost.** A round waits up to 14 s for each call to a provider whose budget is spent. For 5 minutes after a failure, a visit to that provider takes one more round trip.
A fleet that woke from a sleep in one instant then recovered, but until datagrams [a few nodes took over a minute](fleet-that-wakes-together-takes-over-a-minute.md).

## What the real run shows

| Machine | Received, GB | Million packets in | Sent, GB |
|---|---|---|---|
| Each of ten honest providers | 8.8 to 14.0 | 20 to 28 | 2.4 to 3.1 |
| The frozen one | 20.9 | 37 | 3.1 |
| The hung one | 17.1 | 56 | 0.06 |
| The dead one | 3.1 | 13 | 0.4 |

These are the totals of the interface that the processes used. A line of 100 Mbit/s carries 7.8 GB in the 625 s after the first start. So callers offered each honest provider more than its **downlink** holds, while its uplink was about a third used on average.

The last fall came everywhere at once. On the ten machines with few nodes, 398 of 434 were synced at second 500, and one at second 520.
Seven honest providers logged that they were waiting for their full node. A provider signs nothing meanwhile.

## What is only guessed

- That such dials kept the real fleet down. The run counted no dials, and ended under three minutes after the last fall.
- What made nodes with cores to spare lose every provider. They recorded no stall, and three crowded machines recorded only 5, 62 and 82 among 883 nodes each. So lost anchors explain little there, and heartbeats did fail to arrive.
  Full downlinks may have broken the members' connections, or providers may have stopped signing.
- How much the lab added. Its providers reached one full node over the same network as their callers.
