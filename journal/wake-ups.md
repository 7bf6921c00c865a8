# Wake-ups

## The problem

A following node used six to eleven times the CPU that its work needs. The aim was 0.35 of release a42652a4's when idle, and half for a block, with no longer lease and no slower block.
**Both were missed.** An idle minute now costs two thirds of what it did, and a block about the same. [A second pass](#a-second-pass) has the latest figures.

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

## A second pass

A trace of 100 real nodes gave these means for one node and one mean block:

| | |
|---|---|
| Messages received | 52 `Have`, 18 batches of statements, 17 slices, 13 `Tip` and 13 `Holds` |
| Small datagrams sent | 86 with messages, and 49 bare acknowledgements |
| Turns of the wallet's search | 11. Each went from the network's thread to the API's, back for a report, and on to a blocking thread |

The API's and the wallet's threads had a quarter of that block's CPU, of which the search itself was 5 points. So this pass removed hand-offs and timers, and changed no message.

| Change | Why |
|---|---|
| The search's loop and the relaying of filters run on the network's thread | A report, a call or a peer's question then wakes no thread. The wallet's own work stays off it |
| One lasting thread does all that tasks do with the wallet's file | One lock ordered that work anyway, and a block used to start threads for it |
| An annex that repeats a known one waits for the search's next turn | The first has the filter fetched, and the search runs anyway when the block is shown |
| Long polls and services sleep through a new target or attendance | They wait only for another reason or shown block |
| A read or a write inside a turn asks for no further turn | The turn ends by transmitting |
| All delayed acknowledgements leave with the first that is due | None leaves later than it did |
| The lab's line has the driver's kind of timer | **This gain is the lab's alone.** A laptop has no such line |

Each cell has milliseconds of CPU and wake-ups. A seed's columns ran at the same time, with 40 nodes each.

| | 0.4.0, seed 2 | Before | After |
|---|---|---|---|
| An idle minute | 71.7; 498 | 53.7; 312 | **46.7**; 248 |
| A mean block | 25.5; 153 | 27.2; 126 | **22.7**; 81 |
| A full block | 73.0; 206 | 80.8; 215 | **73.1**; 148 |
| A reorganisation | 75.4; 235 | 100.4; 318 | **81.1**; 163 |
| A start | 654; 1,542 | 563; 1,432 | **485**; 1,251 |

So the pass gained 10 to 19%, and every target is still missed. Private memory was 8.7 MB. Our nodes sent 39% more packets than 0.4.0's in the two large events, which [varies with who holds the providers' places](home-blocks.md#a-regression-that-did-not-repeat).
The median waits for a mean block, a full one and a reorganisation were 0.46, 1.61 and 2.29 s before, and 0.46, 1.54 and 2.32 s after.
Three runs gave no usable CPU figures, at loads of 300 to 900. In one the sampler probably fell behind, so that blocks landed in the wrong windows. The other two were to give the gain of each group of changes.
In one of those, private memory reached 13.4 MB with and without the changes to threads, against 10.3 MB for 0.4.0.
**No change has been measured alone.**

A mean block lost 45 wake-ups and 4.5 ms, which suggests 100 µs for each. What is left is then about 8 ms of wake-ups, 8 ms for 330 packets, and 6 ms for signatures, the ledger, the wallet and the API.
A node with no wake-ups at all would still miss half of the release's figure, so the target needs fewer packets as well.

| Not kept | Why |
|---|---|
| Keep-alives after 12 s, so that links with heartbeats need none ([the patch](attempts/later-keep-alives.patch)) | An idle minute sent 91 packets in place of 110. But a router that has forgotten a flow is noticed 2 s later, which a fault test refused |
| A `Have` that says that all slices have been asked for, so that peers announce less | Not built. A node makes 3 requests for its 52 announcements, but it races a slow peer by the later ones. We estimate 4% |
| A longer delay of acknowledgements | Not built. A lost last packet would be repeated that much later |

These are untried:

- A `Holds` to a peer that already holds the block could wait for the next message on that link. That is about 6 packets, 6 acknowledgements and their wake-ups for each block.
- The UDP socket is also watched for room to write, so each send ends a wait.
- A notice of route changes from the system would let the pulse be longer.
