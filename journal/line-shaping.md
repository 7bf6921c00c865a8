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

## Limits

These make the lab faster than a real line:

- **No slow start.** A real connection that is new, or has been idle between blocks, starts with a window of about 14 KB
  and doubles it each round trip. A 100 KB reply would take two more round trips than it does here. One 16 KB slice
  from each of several peers suffers much less than one large reply does, so the lab understates the gap between them.
- No loss, no jitter, no other traffic in the home, and no TCP or IP headers (about 4%).
- Fairness is exact, where real flows with longer round trips get less.

These make it slower:

- The wire runs on the node's network thread. While that thread waits for a core, due chunks wait too.
- Timers are rounded up to a millisecond, on each hop.
- Bytes in flight die with a killed sender and stall with a paused one, where a real network would deliver them.
