# QUIC beside TCP, and asking the router for a port

## The problem

On real machines, 1% loss took a night's catch-up from 5.3 s to 22 s under CUBIC, and to 5.9 s under BBR. Most laptops do not offer BBR to
programs. The target is at most 1.2 times as long with loss as without. Hole punching also needs one socket that both dials and accepts.

## The options

A throwaway program pulled 46 MB from eight senders at 20 Mbit/s to one receiver at 100, with 80 ms round trips. An emulated link between two TUN devices
gave each line a buffer of 100 ms and random loss both ways. The figures are median seconds of five, at 0, 0.2, 1 and 3% loss.

| | 46 MB | 75 KB from each, after idling |
|---|---|---|
| TCP, CUBIC | 4.0, 7.0, 28, 61 | 0.27, 0.33, 0.66, 1.27 |
| TCP, Linux's BBR | 3.9, 4.0, 4.0, 4.1 | 0.13, 0.17, 0.20, 0.21 |
| quinn, CUBIC | 4.2, 7.4, 27, 51 | 0.13, 0.25, 0.36, 0.71 |
| quinn, its BBR, which overflows the buffer with 29% of its packets | 4.1, 4.1, 4.1, 4.2 | 0.13, 0.19, 0.20, 0.21 |
| **quinn, a window that follows the delivery rate** | 4.1, 4.2, 4.2, 4.2 | 0.13, 0.20, 0.20, 0.31 |
| noq, BBRv3, which fades with one sender at 3% | 4.1, 4.2, 4.4, 4.7 | 0.13, 0.19, 0.23, 0.30 |

So QUIC by itself gains nothing, and the controller gains all. There it cost about 20 CPU seconds a GB at each end against 1 to 8 for TCP, 31 µs a second
for an idle connection, and 5 MB for 16 sending connections against 1.7.

The other design is TCP with more flows. The same program gave these medians of three with CUBIC, on a machine with a load of over 200:

| Senders | No loss | 1% loss | Ratio |
|---|---|---|---|
| 8 | 4.1 s | 29 s | 7.2 |
| 20 | 4.5 s | 13 s | 2.8 |
| 35 | 4.8 s | 8.5 s | 1.8 |
| 50 | 5.0 s | 9.5 s | 1.9 |

Arithmetic had said that 35 to 50 flows would fill the line. They did not, probably because that program's last pieces of 250 KB each wait on one slow flow.
[Both designs were then built](#the-two-designs-in-the-real-node).

## The real node

With 13 flows and 50 MB, loss made the node take 1.02 times as long over QUIC, and about 6 times as long over TCP with Reno.

The machine's kernel lets a network namespace choose only Reno or BBR as its default, so the whole node was not measured with CUBIC. The first runs asked
for CUBIC, missed the refusal and got BBR, which showed as a TCP that loss did not slow. The throwaway program picks its controller for each socket, as root.

For fairness, one provider on a 20 Mbit/s line served a catch-up for 20 s beside an endless Reno upload. Two runs each:

| The node's transport | Loss | The node, MB | The upload, MB |
|---|---|---|---|
| TCP, Reno | 0% | 26.2, 21.5 | 24.0, 28.6 |
| QUIC | 0% | 19.8, 19.0 | 30.4, 31.1 |
| QUIC | 1% | 43.8, 43.6 | 3.7, 3.6 |

Without loss QUIC yields to the upload. With loss it takes what the upload cannot use: a Reno flow alone moved about 4 MB in that time. The controller
does not keep the line's queue short. Its median was 32 to 78 ms in a catch-up, against 33 to 52 for Reno and 80 to 103 for BBR with no or some loss.

## More flows

These are modelled, with 1,000 nodes on cable lines and CUBIC. The waits are medians for nodes without UDP that fetch 190 blocks as bare runs, 16 MB, over two seeds.
Every node of the model's standard world has TCP alone, so its `release-storm` shows what a rule costs when the swarm's uplinks are full. The release took 9.9 and 10.4 s there.

| Further hosts are used | No loss | 1% loss | Storm p99, seeds 2 and 3 |
|---|---|---|---|
| Never | 2.3 s | 4.0 s | 9.0 and 9.3 s |
| All 48 at once | 2.4 s | 2.8 s | 11.5 s with seed 2 |
| One for each 100 KB/s that the catch-up has had | 2.4 s | 3.1 s | 12.0 and 12.3 s |
| If most suppliers began promptly | 2.4 s | 3.2 s | 10.4 and 10.9 s |
| **If the node's own relays began promptly, by a lead of three** | 2.4 s | 3.0 s | 9.2 and 9.5 s |

A rule that follows the measured rate fails twice. A catch-up of 2.5 s is over before two steps have been measured, and in a storm more flows do raise the node's own rate, at others' cost.
The second and third rows also had a fault: hosts that were connected and unused kept the node from asking providers for fresh ones. They are now let go after 0.7 s.
The rule first took the standard `weeks-away` from 22 to 34 s. Its many suppliers reached bundles beyond the runs in hand, and spans then came in both forms. Ending that gave 24 s.
Sparing the providers once four relays offered the blocks took the storm to 11.3 s, and to 12.9 s with the unused hosts counted. Only relays that have just delivered count now, which gives 9.2 and 9.6 s.

## The two designs in the real node

The ordinary binary fetched 190 blocks, 15 MB, from 14 providers and 60 relays at 20 Mbit/s each, over the emulated line of 100 Mbit/s and 80 ms. TCP was Reno, and its link dropped UDP.
The figures are medians of five runs for QUIC and seven for TCP, from the start of the process.

| | QUIC | TCP with more flows |
|---|---|---|
| Wait, with no loss and with 1% each way | 1.90 and 2.01 s | 2.49 and 3.55 s |
| Ratio (target 1.2) | 1.06 | **1.43, missed** |
| CPU with no loss: the node, and all its hosts | 0.83 and 1.22 s | 0.89 and 0.51 s |
| Private memory at the end | 31 MB | 44 MB |
| Its owner's Reno download of 19 Mbit/s meanwhile, with no loss | 14.6 Mbit/s | 15.1 Mbit/s |
| Punches a hole in Linux's NAT | Yes | Only with its check of sequence numbers turned off |

So QUIC is used wherever UDP passes, and more flows where it does not. A quarter of a second of TCP's wait is QUIC's head start. In one of its seven lossy runs the node used no further hosts, and took 6.2 s.
In the others the providers' referrals named only about 35 relays, and the slowest flows delivered two pieces in all.

**Simultaneous open** is commit `ab63442`, and the next commit removes it. Its node dials from the listener's port, and punches with a SYN that dies on the way. The listener then answers the caller with another
sequence number than that SYN had, so Linux's NAT does not pass the answer. With `nf_conntrack_tcp_be_liberal` set on both routers, a block passed in ten runs of ten. Beyond that, two SYNs would have to cross in flight,
which we did not build. The shared port also lets any process of the same user take the node's callers.

## Dead peers, and the cost of an idle connection

An ICMP error can be forged, and the library does not say which connection it concerns. So the node reads the destination itself, and takes the error only as a reason to ping. The same doubt
covers a peer that has restarted with a new key, and a router whose address has changed. A deadline for every acknowledgement would need no ICMP, but would drop peers that are only paused or short of processor time.

`crab_nat` cannot ask for an IPv6 pinhole from a router with a link-local address, because the request must come from the address that it opens. So the node writes those 60 bytes itself.

These are 60 real nodes in the standard world, with the three builds side by side on one 8-core machine, and one run each. The figures are for one node, and include the lab's shaped line.

| | Release 5b2e521 | With QUIC | With fewer wake-ups |
|---|---|---|---|
| CPU while idle, ms a second | 0.41 | 1.38 | 1.03 |
| CPU for a mean block and a full one, ms | 6.8 and 30 | 7.2 and 48 | 7.0 and 46 |
| Private memory after mean blocks, and the most after full ones, MB | 5.0 and 8.3 | 6.0 and 10.4 | 6.0 and 10.5 |

The last column moves the driver's alarm when an acknowledgement cancels a timer, and leaves keep-alives to the caller. In the home world, with wallets, a node rested at 7 to 10.5 MB.

## How it is built

**`quinn-proto` without `quinn`.** The library's own runtime has a task for each connection, which [node-cpu.md](node-cpu.md) found to be the largest cost
of a message. The driver's turn reads the socket, runs the machine and then sends, so an acknowledgement and a reply share a packet. Only this was built.

**The controller** differs from the sketch in two ways. A round in which the sender ran out of data cannot lower the estimate. And CUBIC's window, which is
the floor, leaves slow start when a queue appears. That second change alone cut the datagrams that overflow the buffer from 9.1% to 1.7% in a simulated
download of 6 MB, which took 2.64 s either way.

**No probes for larger datagrams.** They would cost a provider several kilobytes a visit. Datagrams of 1,232 bytes lose about 1% more of the line to headers.

**Forged addresses.** A `Retry` for every caller would give up the round trip that QUIC saves at a wake. None at all would let forgers use up a host's greetings in
other people's names. So 16 callers at a time go without, and only a finished handshake frees a place early.

**Overload.** The audit's crowd of 150 nodes, on providers with uplinks of 75 kbit/s, drained over TCP and did not over QUIC: under 30% were synced after 100 s. A QUIC greeting is
padded, is sent again after 300 ms, and draws a second greeting over TCP when it is late, and a refusal costs bytes too. We did not measure those causes apart. A provider that sheds a caller now
leaves new ones to TCP for 10 s. One flooding address can therefore keep a provider on TCP, which costs others 250 ms and their tolerance of loss. The model does not play this pause.

**Memory.** With TCP the kernel holds what a peer leaves unacknowledged or out of order, and with QUIC the node does. What it has sent counts towards the
caller's share. What it receives is bounded by a window that is small until the machine has made the caller a member.

**A wrong guess.** We took the callee's `accept` of a stream for a convenience, since the stream's id is known. The library counts streams there, and its counter
underflowed when a host closed a visit, which killed providers in the lab. No test had let a callee finish first. One now lets a peer do anything to its streams.
Any further panic in a connection's state ends only that connection. The endpoint's own parsing of first packets has no such guard, and has a fuzz target.

## The end of slow start

The test of a 6 MB download began to fail in about 1 run of 16, with over 3% of the datagrams overflowing the line. Its lines and clock are simulated, but the library draws its key updates and skipped packet numbers at random.
Seeding those would have hidden the cause: [one acknowledgement for ten packets](wake-ups.md) had made the smoothed round trip lag five times as far. Each row is 40 downloads at each rate of loss.

| | Overflow with no loss: median, most | With 3% loss | Median seconds at 0 and 3% |
|---|---|---|---|
| Before | 2.7, 3.0% | 2.3, 2.5% | 2.66, 2.98 |
| One acknowledgement for two packets, as in 0.4.0. It costs CPU | 1.6, 1.6% | 1.4, 1.4% | 2.64, 2.98 |
| The window shrinks when slow start ends | 2.7, 3.2% | 2.2, 2.5% | 2.66, 3.01 |
| One long round trip pauses the growth | 1.6, 2.8% | 1.3, 2.5% | 2.67, 2.98 |
| Both | 1.7, 2.2% | 1.3, 1.8% | 2.67, 2.98 |
| [First packets are acknowledged at once](bugs/first-packets-unacknowledged.md), alone | 2.6, 3.0% | 3.2, 4.2% | 2.66, 3.00 |
| **All three** | 1.6, 1.9% | 1.4, 1.9% | 2.67, 2.97 |

Shrinking alone gains nothing, since the surplus has left by then. One sample only pauses slow start, because jitter or a delayed acknowledgement would otherwise end it. The kept code shrinks only what has grown beyond the first window.
It passed the test 1,000 times of 1,000, with at most 2.1% overflow. The closest limit is now the time at 3% loss, whose slowest run took 3.88 s where about 3.99 s may.

## Routers

An early packet from the caller makes Linux's connection tracking take the outside port that the callee needs. So the callee first sends one byte that dies on
the way, and only then does the caller dial. The trial used a hop limit of 2. The node uses 3, to pass a second router in the home or at the carrier.
Punching fails if either router picks ports at random.

`iroh` and `portmapper` contact gateways or outside servers by default, so the node uses `crab_nat` and `igd-next`, which do only what they are called for. The blocking
half of `igd-next` has an HTTP client whose handling of proxy settings we did not check, and it cannot be cancelled at a stop, so the node uses the other. Mapping starts only after a provider has proved its key at a public
address. A roster of names cannot be judged without a look-up, and this rule needs none.

`tests/routers` found two faults that the model had not. In a small network no provider called a node back after its port was mapped. And the manual said that
providers introduce nodes, which they cannot, since they see no keys.

## What comes next

1. Over real TCP, loss still costs more than the target. More referrals for a node without UDP and smaller parts at the end of a catch-up are the next things to try.
2. With real processes, the standard world is slower than in the release. In single runs of 80 nodes, p99 was 0.44 s against 0.31 for `mean-block`, 1.43 against 1.09 for `full-block`,
   1.45 against 1.15 for `reorg-storm`, and 4.6 against 4.35 for `wake`. The lab's standard TCP has no congestion window, and QUIC has one. Over TCP alone the first two took 0.36 and 0.82 s.
   With 300 nodes on 8 cores the first two took 0.69 s against 0.39, and 1.90 against 1.46. The host was then saturated and the release's was not, and one node reached 27 MB, perhaps as relays built a run.
   A first window of 240,000 bytes gave 0.92 s for `full-block` with 80 nodes, in one run, and was not kept. A wider window in the scheduler changed nothing. The model, at 1,000 nodes, is within 2% of the release in all four.
3. A peer that vanishes, or is killed where no ICMP error comes back or can be read, is still noticed only after 15 to 27 s.
4. The controller has met only random loss on an emulated link, and no Wi-Fi, bursts or policers. Port mapping and pinholes have met only our own responder, and nothing here has run on macOS or Windows.
