# Shaping lines in the lab

## The problem

Every speed target is a statement about lines: 20 Mbit/s up, 100 down, 80 ms round trips. On bare loopback a provider
sends a full block to 1,000 nodes in well under a second, so a run would measure only the CPU. The lab needs a line for
each of up to 2,000 processes on one machine, and for 200 on a single core.

## Options

| Option | Why not, or why |
|---|---|
| `tc netem`, with a network namespace for each node | The most faithful, since real TCP runs over it. It needs root, and the kernel that we had lacks the qdisc. Not built |
| A proxy between the processes | Every byte crosses two more sockets and wakes a third process, and the proxy becomes the bottleneck of a run that spans machines. Not built |
| A token bucket on each socket | A relay with 20 peers would have 20 uplinks. Not built |
| **One simulated wire inside each process, under TLS** | Needs no privileges, adds no hop, and spreads over machines with the processes |

## How it works

- **The uplink is a fluid.** Busy sockets share it equally. Each written chunk (at most one TLS record) gets a finish tag
  in virtual time, as in fair queueing, and leaves when the wire reaches that tag. So a chunk costs one timer, where a
  model of packets would cost eleven, and a late timer loses no capacity while chunks are queued.
- **A writer waits at 32 KB unsent**, as it would with a low `TCP_NOTSENT_LOWAT`. The node's own pacing and priorities
  therefore matter as they would on a real line.
- **The sender holds each chunk for the one-way delay.** The alternative was to stamp chunks and have the receiver hold
  them. That costs the same two wake-ups, but needs framing and clocks that agree between machines.
- **The receiver books each read on a bucket**, and holds it until its turn. The bucket keeps 4 ms, so that a lone chunk
  needs no timer and is not charged twice. Kernel buffers are cut to 64 KB, so a slow receiver slows its senders.
- **The dialler enforces partitions**, in both directions, because an accepted socket does not say who is calling.

## Accuracy

`cargo test -p kestrel-runner accuracy -- --ignored --nocapture` sends what should take 2 s. One run, on a shared machine:

| Up, Mbit/s | Down, Mbit/s | Sockets | Took |
|---|---|---|---|
| 20 | 100 | 1 | 2.004 s |
| 20 | 100 | 16 | 2.012 s |
| 100 | 1,000 | 64 | 2.011 s |
| 1,000 | 100 | 8 | 2.005 s |

## Datagrams, routers and loss

QUIC brings its own congestion control, so a line must treat it as a real one does: take every datagram, and drop what does not fit.

| Question | Chosen | Not built, and why |
|---|---|---|
| How datagrams share the uplink | Those for one address are one flow of the fluid, with an equal share of a 100 ms buffer | One queue for all of them. A provider's QUIC callers together would get as much as one TCP caller |
| A router with random ports | A real socket for each peer | A header that names a made-up port. The audit mixes lab processes with ordinary ones, which could not read it |
| Loss under TCP | The model's `Flow` says when the receiver could read each byte, and the real socket gets it then | Dropping real segments needs `netem` or a TCP in user space |
| The far line, which a window needs | A caller has the list of listeners, and sends its own line as the stream's first 40 bytes | An exchange before the hello would tell the node of a caller a round trip and a half too soon |
| A sleep under QUIC | Datagrams are lost until the wake | Nothing can reset a QUIC connection from outside, and a real short sleep does not either |
| A wallet for a node that is away | It is written into the folder from a seed that every machine can derive, and paid in a block before time zero | Making it through the API needs the node to run first, and machine 0 to learn its keys. A restore searches from the genesis, which a wallet in use does not |

A `Flow` paces single segments, 0.12 ms apart at 100 Mbit/s, and timers tick once a millisecond. So each flow keeps its own clock, which steps through every
moment that a late timer has passed. The fluid can't say when a segment will leave, so the flow is told the time at the present number of sharers.

In a run of 40, the nodes told their routers apart as they had been dealt: 1 direct, 3 mapped, 25 punched, 9 with random ports and 2 on TCP alone.

A caller's first bytes were at first taken for its line unchecked. In about one run in six on a shared machine, a provider then read a speed near zero and crashed, most
likely from the TLS hello of another run's process. The bytes now begin with a mark, and a caller without it is dropped.

The first run with QUIC crashed providers within seconds, in a way that the node's own tests had not: a callee used its stream without accepting it from the library.

### Against real networks and the model

A night's catch-up on lines of 100/20 Mbit/s and 80 ms, with half of the loss on every line, the providers' too, and no wallets. A fifth of the routers are open, and the others
block UDP or, for QUIC, pick random ports. The real networks ran release 5b2e521 with 1,000 nodes on 56 machines. The player and the model ran the same later build
with 60 nodes, so each figure is the longest of six waits, in one run. The player's was a debug build, on 32 cores with a load average of 100 to 200.

| Seconds | Real networks, p99 | This player | Modelled |
|---|---|---|---|
| CUBIC, no loss | 5.3 | 6.1 | 4.9 |
| CUBIC, 1% loss | 22 | 21.6 | 19.7 |
| BBR, 1% loss | 5.9 | 6.0 | 5.2 |
| QUIC, no loss | | 5.7 | 4.4 |
| QUIC, 1% loss | | 5.9 | 4.5 |

The three measured rows are met within 16%. The machine's load can only have lengthened the player's waits, so its figure for CUBIC under loss may come out too short on an idle one.

| `home-wake` at 60 nodes, seconds | Fibre | Cable, 3 nodes | DSL | Mobile |
|---|---|---|---|---|
| This player, with the wallet | 3.5 | 5.8 to 8.2 | 15.3 | 42.7 |
| The same run, the ledger alone | 2.9 | 5.2 to 7.0 | 14.5 | 41.1 |
| Modelled, the ledger alone | 2.5 | 4.4 | 13.6 | 40.9 |

The player counted 94.7 KB a block and the model 91.6. Where the line sets the wait, the two agree within 7%. Waits for a new block were set by the
saturated machine: the ledger's median for a full block was 0.9 to 1.4 s at 40 nodes, against 0.45 s modelled at 60. They say nothing yet.

Before wallets looked up their coins in an index, the same scenario had the ledger ready after 6 to 18 s and the wallet after 21 to 64 s.

## How each fault is made

| Fault | How |
|---|---|
| A node that is not `reachable` | It is behind a `random-ports` router. A sent datagram opens a router's way back for 30 s |
| `partition` | Datagrams are lost. TCP's bytes wait, as they would to be retransmitted, and new connections hang |
| `kill`, `pause`, `sleep` | `SIGKILL` and `SIGSTOP`. Sleep first shuts every TCP socket, and stops the clock by which the node tells a sleep from a stall |
| `power-loss` | Each file keeps a random prefix of its unsynced bytes, and the folder a random prefix of its unsynced changes |
| `fail-rpc` | A proxy in the provider's process answers in the full node's place |
| `fill-disk`, `clock`, `lie` | Through the node's `Hooks` |
| A full line at a server, in the home world | Offered R over the last 2 s, a [front](lab-load.md#the-line-in-front-of-a-provider) that carries C loses each packet with chance 1 - C/R. With `--real-delay`, the front adds two round trips to a TCP dial |

A client holds a long poll on each node's `/v1/balances`. Promise 2 judges a reply as of when it reached the client's socket, and a wait ends only when the client has read it.
In the home world the client then asks for the wallet's balance until both figures are at that block, pausing for 2% of the time so far and at least 20 ms.

## Limits

These make the lab faster than a real line:

- **In the standard world, TCP has no slow start,** loss or headers (about 4%). A real connection that is new, or has been idle between blocks, starts
  with a window of about 14 KB. QUIC has its slow start in every world, so a standard run with QUIC is held to more than one of release 5b2e521 is.
- A full line holds TCP back and drops none of its segments. Its acknowledgements take no room, and are never lost.
- There is no jitter, and no other traffic in the home. Losses come singly, not in bursts.
- Fairness is exact, where real flows with longer round trips get less, and a home's router has one queue for all.

These make it slower:

- The wire runs on the node's network thread. While that thread waits for a core, due chunks wait too. Datagrams that the kernel has kept meanwhile
  meet the downlink all at once, so a stall of over 100 ms at full rate drops some.
- Timers are rounded up to a millisecond, on each hop.
- Bytes in flight die with a killed sender and stall with a paused one, where a real network would deliver them.
- Bytes that waited behind a lost segment are charged to the downlink only once that has come.
- Every host on one machine has one IP address, so limits on an address or a network group see a crowd.

## What comes next

- Time the home scenarios, and the standard ones against release 5b2e521, in large fleets. [Blocks](home-blocks.md#results), [a wake](run-transfer.md#what-each-change-gains) and
  [the standard world](transport.md#what-comes-next) have been timed at 80 nodes.
- Release 5b2e521 can't play the home world, because the shaping is part of the build under test. Its figures there need this line ported to it.
- A `line` step in the home world must reach the windows of the host's peers, on every machine, and `Flow` has no way to change its path.
