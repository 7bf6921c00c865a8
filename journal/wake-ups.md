# Wake-ups

## The problem

A following node used six to eleven times the CPU that its work needs. The aim was 0.35 of release a42652a4's when idle, and half for a block, with no longer lease and no slower block.
**Both were missed.** An idle minute now costs two thirds of what it did, and a block about the same.

## Method

The figures are means over the real nodes of a home world, and include the lab's shaping of lines and its client. The machine was shared, at a load of 50 to 140 on 32 cores, so only
runs that were made at the same time compare in CPU. Two tries at running nine variants at once overloaded it, and gave nothing.

## The profile

| Share of CPU, by `perf` | Idle | Mean blocks, 8 s apart |
|---|---|---|
| The network thread going to sleep and waking | 30% | 13% |
| Sending, with the lab's line | 12% | 10% |
| Receiving datagrams, and QUIC both ways | 18% | 17% |
| Polling the machine | 11% | 8% |
| Statements' signatures | 6% | 5% |
| The API, the wallet and their threads | 8% | 22% |
| The ledger's thread | 0% | 7% |

A trace of system calls showed two or three wake-ups for most timers, because Tokio's wheel wakes at each level that a deadline passes. Every heartbeat woke the services, with nothing to tell them.

## Results

Each cell has milliseconds of CPU and wake-ups, for a42652a4 and then with all that was kept. There were 40 nodes.

| | Floor, estimated | Seed 1 | Seed 2 |
|---|---|---|---|
| An idle minute | 5 | 87.1 to **56.5**; 533 to 324 | 98.5 to **67.4**; 498 to 296 |
| A mean block | 3 | 24.2 to 25.7; 159 to 171 | 34.4 to 34.3; 146 to 144 |
| A full block | 10 | 64.7 to 65.3; 259 to 265 | 100.6 to 96.0; 249 to 214 |
| A reorganisation | 15 | 78.4 to 74.6; 306 to 389 | 105.3 to 97.9; 270 to 247 |
| A start | | 607 to 461 | 864 to 685 |

The same build with these changes turned off took 83.6, 26.6, 69.3, 73.7 and 510 ms beside seed 1. Blocks are net of the idle rate, so the 7.7 ms that each 15 s window has gained do not show in their rows.
Private memory is 8.5 to 8.8 MB. An idle node sends 13% more packets than with the changes off, probably because some keep-alives now leave early.
The median waits for a block moved by up to 0.16 s either way.

## Each change

Each row is one run of 30 nodes with that change alone turned off. With all of them on, half an idle minute had 153 wake-ups. Runs differ by about 15 anyway, and their CPU by more than any one change gains.

| Change | Wake-ups without it |
|---|---|
| The driver's one deadline is a `timerfd` on Linux | 203 |
| The services sleep through a later expiry, and the driver puts off their watch on the lease | 191 |
| A lone packet is acknowledged at once, and needs no timer | 178 |
| Keep-alives leave together | 159: within the noise |
| The check of deliveries wakes only when one would have stalled | 150: no gain was shown |
| A turn that gives the machine no input does not poll it | 140. It saves work and no wake-ups, and no gain in CPU was shown |
| One acknowledgement for 10 packets | 150. It is meant for blocks: all changes together sent 9 to 11% fewer packets for one, and 27% fewer for a start |

## What was not kept

| Option | Why |
|---|---|
| No pulse, and a lease that a reader has renewed when it needs one | A pause of 3 s must make the first answer `unsynced`. A thread that sleeps for longer can't tell a frozen process or virtual machine from a quiet one |
| A pulse of 2 s | 132 wake-ups in place of 153. But a stall of 1 s could then count as sleep. A laptop also looks at its route each second, which the lab's nodes don't, so the gain would be the lab's alone |
| Keep-alives after 20 s | Not built. They are the largest part of what is left, but a vanished peer would be noticed 10 s later, and more routers would forget the flow |
| A relay announces slices to four peers at a time ([the patch](attempts/announce-in-turns.patch)) | In the model at 500 nodes, over three seeds, the median full block of `home-block` rose from 0.73-0.75 s to 0.80-0.82, and `home-reorg` from 1.29-1.41 to 1.35-1.52. With two at a time it was 0.86-0.88. The p99 hardly moved. Its CPU was not measured |

## What bounds it

A wake-up costs 150 to 230 µs here with all that it leads to, and a block still takes about 150. Most follow from the number of peers: each link carries a header, announcements, a `Holds` and their
acknowledgements, and the lab's line adds a timer to what is sent. Halving that needs fewer messages on each link, and the one way that we tried made blocks slower. We had guessed that acknowledgements
were a larger part.

These are untried:

- The wallet's search makes a round trip to the network thread, and another to a blocking one, at each batch of statements.
- The UDP socket is also watched for room to write, so each send ends a wait.
- A notice of route changes from the system would let the pulse be longer.
