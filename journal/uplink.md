# Finding the uplink, and yielding to its owner

## The problem

A lite node sent at a fixed 19 Mbit/s. That left four fifths of a fibre uplink unused, and on a 6 Mbit/s line with a deep queue, serving history added 173 ms to the
owner's traffic at the median and 372 ms at worst. The lab hid this, because it gave every node a cap of 95% of its own line. The target is 50 ms.

## The options

Only the last was built. The others fail by argument.

| Signal | Why, or why not |
|---|---|
| The round trips of the connections that carry history | They include the receiver's downlink, which a catch-up keeps full. TCP does not give them to a program on every system |
| A yielding congestion controller in each QUIC connection | It leaves out TCP, and would slow new blocks on the same connection. The model could not run it |
| Round trips to idle peers | They include the node's own downlink, and relays serve while they catch up |
| **One-way delays to the hosts that the node dialled** | It is the same over both transports, and has no I/O, so the model runs the same code |

A relay needs its speed before the first block, because its number of places depends on it. So it measures with trains of padded pings, which cost about 250 KB at a start.
History then has a pace of its own below that speed, which follows the delays. A router that queues each flow apart shows the pings no delay, so history may never raise the speed.

## Results

The ordinary binary ran in a network namespace behind a router whose uplink is the kernel's token bucket, with a queue of one second, and an emulated 80 ms round trip. Four to 25 nodes
caught up from it, and its owner sent a datagram every 10 ms. Each row is one run, with 20 s of history alone and then 15 s beside an upload at half the line's speed.

| Line, Mbit/s | Cap found | History alone, Mbit/s | Added delay: median, p99 and worst | History beside the upload | Added delay then |
|---|---|---|---|---|---|
| 2 | 2.1 | 1.6 | 2, 40 and **112 ms** | 0.8 | 5, 41 and **54 ms** |
| 6 | 5.7 | 5.2 | 2, 10 and 28 ms | 2.1 | 3, 29 and 36 ms |
| 20 | 19.1 | 15.6 | 3, 27 and 44 ms | 7.0 | 2, 32 and 35 ms |
| 100 | 81 | 81 | 3, 20 and 26 ms | 30 | 2, 23 and 26 ms |

**An upload that begins while history fills the line waits up to 135 to 200 ms during its first two seconds.** The node needs a round trip to hear of it. Beside an upload that takes all it can, history
falls to a sixth of the line or less. A node's first train adds about 85 ms on a 2 Mbit/s line, because it is sized for DSL. We have not traced that line's 112 ms.

Modelled with 1,000 nodes, measuring cost little against the lab's exact caps. p99 went from 1.16 to 1.18 s for mean blocks in `home-block`, from 1.78 to 1.83 s for full ones, and from 2.32 to 2.22 s in `home-reorg`.

## What failed

- **The time of a whole train.** A token bucket lets a first burst through, so lines of 2, 6 and 20 Mbit/s measured 3.2, 7.1 and 25. The later pings must now keep the pace too, which gave 1.8, 5.5 and 19.5.
- **Trains that fit in that burst.** A line of 100 Mbit/s measured 200, and history then added 122 ms. No train now counts as quicker than 3 ms.
- **Steady growth of 25% a second.** It overshot to 83 ms on the 6 Mbit/s line. Slow growth near the last plateau gave 22 ms.
- **A ping right after a part of history.** It measured that part, and a 2 Mbit/s line carried 1.3.
- **A bottleneck in the laptop's own namespace.** Linux then holds the owner's TCP back itself, and the deep queue never forms.

## A change of network

The same link, and the seconds from the network's return until the node shows a block that it missed. Each figure is the median of three.

| The laptop | Before | After |
|---|---|---|
| Wakes after 5 s with its connections alive | 0.18 | 0.18 |
| Wakes after 65 s at the same address | | 0.47 |
| Wakes at a new address | 0.47 | 0.47 |
| Wakes offline, and gets a new address 3 s later | 2.56 | 0.48 |
| The same with its old address | 2.66 | 0.48 |
| Is awake, and offline for 20 s | 1.26 | 0.50 |

A wake used to drop the route that the node was watching, so it missed a network that came up later, and waited out its back-off. A change of address with no time offline can still take up to a second to notice.
Only QUIC's migration could match the first row, and shares and introductions go by a caller's address. A node that has moved also calls its old relays at once. That gained nothing in this small network, where it stays
with a provider, and should save two round trips in a large one.

## What comes next

1. Nothing here has met Wi-Fi, a mobile line's changing speed, or a shaper whose burst is longer than a train. Such a shaper makes the speed too high, and only history's pace corrects for it.
2. Pieces of the release snapshot and other long answers go at the uplink's speed, and do not yield.
