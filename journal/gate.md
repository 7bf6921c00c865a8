# One gate for every dial to a provider

**Problem.** At 200,000 nodes, a line of 100 Mbit/s gives each node 62 bytes a second. A visit costs up to 2,900 bytes and an unanswered dial 12,900. A node had 22 reasons to dial, and most shared no back-off.
[Connections](../docs/spec/connections.md#the-gate) has the rules that replace that.

## The budget

| Option | Verdict |
|---|---|
| One back-off for all reasons, which a served visit resets | Each served visit would buy a new run of quick failures, so it bounds nothing. A wallet would also wait 30 s for a provider that is back. Not built |
| One rate for all dials | A rate that a full fleet can bear would let a maker hear a provider only every 14 s. Not built |
| **Pay for each dial as a failure, and give most back if it is served** | Kept. The provider's door already bounds what it serves |
| One dial under way for each provider | A roll call needs a dial of its own instant, and ending the older one would cost a slow provider its say. A second dial is paid for and sparing instead |
| No allowance for blocks | Built first. With a hung majority and a block every 5 s, rounds fell behind after 30 s. Each block with real work now pays for two dials |
| A nonce in one datagram | Not built, since the fleet recovers in time without it. A fleet in which no relay works at all would still need it |

The interval is a second for each provider in the roster, so that a node in an outage can still dial once a second.

## Silence

A round's clock stands still while the gate holds one of its own nonces. Stopping it for any held nonce would let other rounds and inquiries hold it for ever.
A roll call leaves whole or not at all, since backers that answered 14 s before the others were dialled would show nothing.

The tests of the line stay. [They guard](standing-noes.md#the-roll-call) a start beside a stale majority, which has no roll call to lose. They draw on the budget too.

## Knocks

A sparing dial was cheap only for a dead host. A live one replied to the knock, and drew QUIC's ten packets after all. A host whose downlink is full sheds few callers, because few get through, so we did not tie the replies to shedding. They have a rate.

## A new roster

Carrying the anchors over a restart would have left the swarm to form again, and every provider without its directory of relays. So the machine stays, and only the cross-check begins again.
It first gives relays 3 s, as any other round does.

## A deep fork

The gate alone did not end this collapse: providers were still offered 700 Mbit/s, and no wallet had its total at 120 s. Even on a perfect line, 200,000 lookups take two minutes.

| Option | Verdict |
|---|---|
| A heartbeat does not end a wallet's pause | Built, and dropped. Five tests of slow providers failed, since a provider that answers again waited out a pause. The gate bounds those dials anyway |
| Spread the lookups out | That ends the collapse, but every total then waits for minutes. Not built |
| One lookup, proved against the common commitment | An opening is far larger than 14 lookups. Not built |
| A longer digest | It only moves the edge, and costs every block. Not built |
| **Filters from the swarm, under a digest of every 16th block** | Kept, for wallets that were up to date a moment before. Addenda could already be signed for any block |

The first build of that changed nothing. A wallet remembered the blocks 16 and 64 below its tip and none between, so a fork of 20 set it back by 65.
A relay keeps about 32 mean filters. Wallets that come too late for one make a lookup, and that was not measured with real blocks.

## Lost questions

The door counts a question once it is whole, so a line that loses questions would keep it open. A visitor's time-out is the only sign of one that the machine gets.

| The door charges 16 KB for | Modelled homes synced after a sleep of 70 s | 220 real wallets after a fork of 90 blocks |
|---|---|---|
| No time-out | 74 s | 69 had no total at 300 s |
| Every visitor that times out | **128 s** | All had it at 274 s |
| **One that times out and sent no nonce** | 74 s | All had it at 305 s |

Each real figure is from one run. The first two ran side by side, and the third on a far busier machine.

## A starved fleet

A quarter of the line for all visitors [had held sound nodes back](starved-fleet.md#variants-of-it). So only nodes that call themselves overloaded share it, and they are turned away and not queued. A liar that keeps quiet gains only what it had.
In the model's world B, with seeds 1 to 3, the busiest provider sent 1.8 Mbit/s in place of 2.3 to 2.5. Time synced was 66 to 70%, as before. The gate alone changed neither.

## What each part gains

The model's lines used to queue without limit. A provider's downlink now drops packets, and dials repeat theirs. With three providers the old dialler then recovers from a nap in 186 s, so the old test's collapse was the queue's. With 14 it collapses.

These are the seconds until the last of 300 modelled homes is synced again, on lines of 0.15 Mbit/s, with seed 1. Of the 14 providers one is dead and one hangs.

| Every node | Providers | Old dialler | Now |
|---|---|---|---|
| Stalls for 5 s | 3 | 165 | 12 |
| | 14 | 49 nodes never, in 260 s | 34 |
| Sleeps for 5 s | 3 | 186 | 76 |
| | 14 | 67 nodes never | 67 |
| Sleeps for 70 s | 3 | All 300 never, in 195 s | 89 |
| | 14 | 209 nodes never | 66 |

## Real nodes

These are the seconds until all of 220 real nodes were synced again, on lines scaled to 100 Mbit/s for 200,000. After the fork they also had their base-coin totals. The limit is 120 s.
Each cell has a run from before and one from after [the last change to the door](#lost-questions). The machine has 32 cores. Its load was 40 to 170 in the first runs, and 100 to 1,250 in the second.

| The lines drop by | Chance | A packet queue | A policer |
|---|---|---|---|
| A stop of 5 s | 29 and 21 | 19 and 17 | 19 and 17 |
| `roster drop` | 12 and 15 | 21 and 19 | 12 and 12 |
| A fork of 20 blocks | 35 and 77 | 23 and 68 | 17 and **over 120** |

In that last run the rig's lines ran 4 s late, so it gave no verdict. 107 wallets had no total at 113 s, and providers were offered six times their lines. Those wallets had probably [fallen back on lookups](bugs/very-deep-fork-swamps-providers.md).
A repeat on a calmer machine took 36 s, and a run with no disturbance passed.

These ran at cbb17dc9, one at a time, at loads of 100 to 480.

| The lines drop by | Chance | A packet queue | A policer |
|---|---|---|---|
| A stop of 5 s | 17 | 17 | 26 |
| `roster drop` | 12 | 22 | 9 |
| A fork of 20 blocks | 34 | **Over 120** | 37 |

In that slow run the rig's lines again ran 4 s late, so it gave no verdict. Two more at e5288766 took 52 and 36 s, with lines that ran 1.8 and 0.8 s late.

In single runs, the totals were back 83 s after a burst of 21 blocks, and 57 s after a provider rejoined the roster. A provider's death unsynced nobody.
