# The home world in the model

## The problem

Every figure so far came from a world in which no packet is lost, every line is alike, and a fifth of the laptops accept connections. On real machines, 1% loss
took a night's catch-up from 5.3 s to 22 s, and the model could not show that: its connections had no windows. Nor could it show routers, so it could
judge neither hole punching nor QUIC.

## The format

An empty `[homes]` table is the whole home world, so that six scenarios don't each repeat nine shares. Lines and routers are dealt to every group evenly and not
drawn, because the p99 of the 20 mobile nodes in a small run should not also depend on how many there happen to be.

A line's loss is its own, and a path crosses two lines. Two cable lines then lose 1%, which is the loss of the real runs. Taking the mean, as for round trips, would have
made a provider's clean line halve a mobile node's loss.

The settings are not part of `[world]`, because `lab run --binary` hands that table to other builds, which refuse keys that they don't know.

## Connections

| Option | Outcome |
|---|---|
| Every packet and acknowledgement as an event between hosts | The most faithful. A release storm has 17 billion segments, each of which would wake two cold hosts. Not built |
| A formula for each message, from Mathis's rate and slow start | It has no tail: the p99 of a block is set by single lost packets and time-outs. Not built |
| Each message planned to its end as it is queued | It needs no timers, but a later message could not overtake on the uplink, so there would be no fair sharing. Not built |
| **The sender draws each segment's fate** | Kept |

A sender that knows which segments are lost also knows when each acknowledgement will come, and when the receiver's stream is whole. So it runs the real
algorithms segment by segment, on its own alarm, and still only one event crosses between hosts for each message. That part is `lab/scenario/src/flow`.

The price is that a sender never hears that the receiver's line is full. Its rate is capped at that line's speed, and what several senders send beyond it waits at the
receiver, where connections take turns. So lines never overflow, and a controller that goes by the delivery rate has nothing to do after its slow start. **The model can
therefore not compare two loss-tolerant controllers, or say how fair one is to other traffic.**

The constants are those of Linux, quinn and the RFCs. None was fitted. The one guess is the standing queue of 50 ms, which was not varied.

## Against measurements

**Whole fleets.** Release 5b2e521 with this model added, at 1,000 nodes and seed 1, against single runs of it on 56 machines. The scenarios are `full-block` and `wake`,
with one line of 100/20 Mbit/s and 80 ms, a fifth of the routers open, and half of the loss on every line, the providers' too.

| p99, modelled and measured | Full block | Wake |
|---|---|---|
| CUBIC, no loss | 1.76 s, 1.9 s | 5.09 s, 5.3 s |
| CUBIC, 1% loss | 2.05 s, 2.3 s | 21.1 s, 22 s |
| BBR, 1% loss | 1.78 s, 2.1 s | 5.57 s, 5.9 s |

All six are 4 to 15% too short. These were the model's first runs.

**Transfers.** Eight senders at 20 Mbit/s and one receiver at 100, 80 ms apart, through an emulated link with a buffer of 100 ms. The real figures are medians of five,
with Linux's TCP and with quinn and a sketch of the product's controller. The model's are medians of 41, from the tests in `lab/model/src/line/spike.rs`.

| Seconds, at 0, 0.2, 1 and 3% loss | | 46 MB | 75 KB from each, after idling |
|---|---|---|---|
| CUBIC | Measured | 4.0, 7.0, 28, 61 | 0.27, 0.33, 0.66, 1.27 |
| | Modelled | 3.9, 5.8, 25, 52 | 0.26, 0.33, 0.65, 1.05 |
| BBR | Measured | 3.9, 4.0, 4.0, 4.1 | 0.13, 0.17, 0.20, 0.21 |
| | Modelled | 3.9, 3.9, 4.0, 4.0 | 0.13, 0.16, 0.19, 0.24 |
| QUIC | Measured | 4.1, 4.2, 4.2, 4.2 | 0.13, 0.20, 0.20, 0.31 |
| | Modelled | 3.9, 3.9, 4.0, 4.0 | 0.13, 0.18, 0.19, 0.25 |

All 24 are within 20%. CUBIC under loss is the furthest off, by up to 18%, perhaps for want of delayed acknowledgements. QUIC's 0.18 s is on a knife's edge, since half of such
runs lose nothing; with another packet size it was 0.13 s.

**A wrong guess.** At first QUIC's last figure was 0.19 s, and I put the gap down to a median of five. Fifteen more real runs gave 0.34 s. The comparison had left out that
the eight requests are lost too, which gives 0.25 s. Against those fifteen runs the model is still 26% too fast.

**A row that nobody had seen.** The same link, measured after the model was written, as a mobile node sees cable ones: 10 Mbit/s, 140 ms and 2.5% loss. Medians of seven, on a busy machine.

| Modelled and measured | 10 MB | 75 KB from each, after idling |
|---|---|---|
| CUBIC | 18.0 s, 20.5 s | 1.61 s, 1.87 s |
| QUIC | 8.5 s, 9.2 s | **0.64 s, 0.88 s: a miss of 27%** |

The real link dropped 3% of QUIC's packets for lack of room, and hardly any of CUBIC's. So the likely cause is the overflow that the model leaves out. Expect
real mobile nodes to wait longer for a new block than the model says.

## The starting point

[Earlier figures](earlier-figures.md#the-home-world) has the figures of release 5b2e521 by line. They come from that commit with two later ones applied to its lab: "Describe the home world in the scenario format"
and "Model loss, windows and fair shares in the home world". Only its 3% of open routers relay. A full block took 18 s at p99, against 1.8 s with a fifth relaying, and a night's catch-up 81 s on cable.
With that model, `rough-chain` gave the released program's report to the byte, apart from the new field, so the standard world is as it was.

**A mistake.** I gave the three long scenarios an hour of blocks so that slow nodes would not find the chain quiet. A run lasts until its last step, so on a crowded machine none reached its report.
A scenario should be able to mine for as long as some node is waiting.

## Wallets

Deriving a ring takes 160 ms, so all nodes open copies of one wallet, and providers work out each distinct answer once. The copies share their false matches in filters: about one block in 150 should send the whole
fleet to the providers for a proof, where in truth a few nodes go at every block. With 16 wallets, a sixteenth of the fleet would go at every tenth block, which would move the p99 more often.

Each copy took about 0.45 MB until the copies [shared their keys](home-blocks.md#the-model), so the first fleets of over 20,000 left wallets out.

Modelled at 2,000 nodes, just before the download scheduler replaced the old modes:

| `home-block` with | Mean block, p50 and p99 | Full block, p50 and p99 |
|---|---|---|
| `wallets = false` | 0.43 s, 0.80 s | 0.86 s, 1.66 s |
| The defaults | 0.63 s, 1.23 s | 1.41 s, 2.18 s |
| Twice the mobile lines and twice the routers without UDP | 0.65 s, 1.34 s | 1.58 s, 2.38 s |
| Half the open, mapping and punchable routers | 0.86 s, 1.50 s | 3.07 s, 4.08 s |

So the ledger alone meets both targets, and the wallet's search, which began when the block was applied, added the half second that missed them. [It no longer does](home-blocks.md).

## What it costs

`home-block` at 2,000 nodes takes 26 CPU seconds without wallets and 75 with them, on a crowded machine. In a profile at 1,000 nodes, the three busiest functions of the windows and shares had under 5% of the samples.
By extrapolation, 200,000 nodes without wallets need about 45 CPU minutes. A first attempt at that size was stopped: 60% of its time went to the product's address book, which has since been mended.

## Next

1. Run the catch-up scenarios at 200,000 nodes on an idle machine. [The three long ones](history-shares.md#results) have been played at 2,000.
2. Let full lines drop packets, which should close the miss on mobile lines. The receiver can tell the sender within one round trip, in time for its acknowledgement.
3. Pay some wallets, and play IPv6 and `Input::Moved`.
