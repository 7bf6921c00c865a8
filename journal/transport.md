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
More flows would still be worth a factor of three to nodes without UDP. **That design is not built**, so there is no commit to name.

## The real node

[The manual](../docs/performance.md#loss) has the current figures and their method. With loss the node takes 1.02 times as long over QUIC, and
about 6 times as long over TCP with Reno.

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

1. More flows for nodes without UDP, who are 5% of the fleet and set its p99 on a lossy line. `net/dial.rs` and `Input::Secured` already tell the machine which nodes those are.
2. A killed peer sends no reset, and is noticed after 15 to 25 s. ICMP errors (`UdpSocketState::enable_transport_errors`) would tell at once on Linux, but need a
   check against forgery. A lite node could also keep its reset key across starts, as a provider does.
3. History does not yet yield to the owner's traffic. `congestion.rs` has the delivery rate and the queue's delay that this needs.
4. The controller has met only random loss on an emulated link, and no Wi-Fi, bursts or policers. Its least round trip never expires, so after a change of route only CUBIC's floor is left.
5. The node asks for no IPv6 pinhole, and `provider check` tries only TCP. Port mapping has met only our own responder, and nothing here has run on macOS or Windows.
