# full-fleet-does-not-recover: once most of a full fleet is unsynced, its calls keep it so

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_full_fleet_recovers_from_a_nap`
- **Found by:** [200,000 real nodes](../scale.md#two-hundred-thousand-nodes) on saturated machines

A full block saturated the machines at second 395. No sampled node was synced from second 560 to the end at 675, although the machines had time to spare again. No answer was wrong.
The model has a collapse that sustains itself too. **It is not shown to be the same one,** because it needs a queue that real lines don't have.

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

## What the model shows

The test has 300 homes and three providers on 0.15 Mbit/s each way, which is 100 Mbit/s for 200,000. The nodes arrive over 320 s. If they arrive over 80 s, most never sync.
Each row is one run with seed 1 unless others are named, and goes on for at least five minutes after the disturbance.

| Disturbance | World | Result |
|---|---|---|
| None | | Every node has the last block within 1.3 s |
| All nodes sleep for the same 5 s | | **No node has the last block, even if it comes 30 minutes later** |
| | Seeds 2 and 3 | 300 and 204 nodes lack it |
| | 1,000 nodes and 14 providers on 0.5 Mbit/s, of which one is dead and one hangs | 386 lack it |
| | 30 nodes | All are back in 8 s |
| | Lines twice as fast | 86 s |
| | Downlinks of 100 Mbit/s | 66 s |
| | Uplinks of 100 Mbit/s | 116 lack it |
| | Lines that drop callers | **76 s** |
| Each node stands still for 5 s, within 20 s | | 121 nodes return and stay synced. The last is back after 16 minutes |
| | Lines that drop callers | 52 s |
| The same for 2 s, which is no sleep | | 1 s |
| Three in ten stand still for 5 s | | 8 s |
| The providers are cut off for 40 s | | 1.6 s |

**We had guessed that calls keep the heartbeats from getting out.** In the model the cause is on the way in. A sleep drops a node's anchors, so relayed heartbeats are of no use to it until a visit succeeds.
First packets then queue on a provider's downlink until their callers have given up. In three minutes one provider answered 1,784 callers, and none of them finished its handshake.
After the stalls, heartbeats still kept 121 nodes synced. After the cut, nodes still had their anchors, and were back at once.

**The model's lines queue without limit, and real ones drop.** In a trial, a line dropped a caller's first packet once eight were waiting, and the caller repeated it. The fleet then recovered.
That trial is too kind: a real line also drops the packets of handshakes under way and of members' connections. The model also charges a dial for one packet, where a real one repeats it and tries TCP too.

## Which dials make up the load

| Dials to the three providers in three minutes, from two minutes after the disturbance | None | The sleep | The stalls |
|---|---|---|---|
| To one that has not been heard since the wake | 0 | 6,136 | 4,988 |
| For a late heartbeat or header | 0 | 1,120 | 0 |
| For rounds | 0 | 0 | 1,319 |
| Others | 11 | 202 | 16 |

So a node dials each provider every 22 s, which is the longest back-off of 15 to 30 s. Promise 2 forbids a much longer one. A node that hears no majority makes no sparing dials, so dials are dearest when the whole fleet makes them.

| 200,000 nodes that hear nobody, by arithmetic | At each provider |
|---|---|
| Dials a second, while they fail | 8,900 |
| One padded QUIC packet for each, as in the model | 89 Mbit/s |
| [Real dials](../overload.md#a-dead-provider) that are refused | 185 Mbit/s |
| Real dials that get no reply | 920 Mbit/s |
| Visits that succeed, every 16 s, at 2,900 bytes each | 12,500 a second, and 290 Mbit/s |

The door limits what a provider answers, but not what reaches its line. A line that drops dials makes each of them up to five times as dear.

## What is only guessed

- That this arithmetic kept the real fleet down. The run counted no dials, and ended under three minutes after the last fall.
- What made nodes with cores to spare lose every provider. They recorded no stall, and three crowded machines recorded only 5, 62 and 82 among 883 nodes each. So lost anchors explain little there, and heartbeats did fail to arrive.
  Full downlinks may have broken the members' connections, or providers may have stopped signing.
- How much the lab added. Its providers reached one full node over the same network as their callers.

## What we tried

[The patch](../attempts/stalled-fleet.patch) has both trials, the dropping lines and the count of dials.

| Until the last node is back | The sleep | The stalls |
|---|---|---|
| No change | Never | 952 s |
| Rounds respect the back-off after two failed visits | Never | 294 s |
| Every dial to a provider is sparing | 248 s | 46 s |

Sparing dials are the lead to follow, perhaps only after a failed visit. The model flatters them, since a real host answers the knock and so draws QUIC's packets after all.
The model's lines should drop packets before it judges any fix.
