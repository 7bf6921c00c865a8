# Networks that half work

A node knew two kinds of network: one that passes UDP and one that blocks it. A model that put laptops behind faulty routers found others, on which the node never synced while other programs worked.
[The manual](../docs/spec/connections.md#networks-that-half-work) has today's rules.

These are seconds until a real node with a wallet had both totals. It had three providers and one relay, and nftables in its router. Each is one run on 32 cores with a load average of about 130.

| The router | Before | After |
|---|---|---|
| Passes everything | 0.5 | 0.2 |
| Drops QUIC after the handshake | Over 120 | 2.2 |
| Drops datagrams over 1,240 bytes | Over 60 | 0.3, and 3.3 in a run with a block to fetch |
| Passes 10 datagrams a second | 0.7 | 1.3 and 1.9 |
| Drops IPv6 | 1.0 | 0.6 |
| Drops IPv4 | Not measured | 0.6 |
| Ends a UDP flow after 12 or 40 packets, or forgets it after 5 s | 0.5 | 0.2 |
| Drops everything for 4, 12 or 40 s after a wake; counted from the end of that | 0.5 to 1.2 | 0.4 to 0.5 |
| Rejects everything for 4, 12 or 40 s after a wake | 1.1 to 15.5 | 0.2 to 0.5 |

## How to tell that QUIC does not deliver

| Option | Verdict |
|---|---|
| Finish a dial only once data has been acknowledged | It costs every dial a round trip, and misses a flow that dies later |
| Blame QUIC whenever a connection times out | A relay that goes to sleep, or a gap in the Wi-Fi, looks the same. Most laptops would end up on TCP |
| Let the sender judge by its losses | A throttle that queues loses nothing, and a host can't test the caller's TCP |
| **Try TCP to the same host during the stall** | Chosen. It costs a host one handshake in 5 s for each stalled caller, and nothing otherwise |

TCP may recover from a real outage before QUIC's retries come round. So after a passed test the node pings, and waits another 0.5 s and two round trips.
A line that is slower than about 0.5 Mbit/s as a whole will also be moved to TCP, and a throttle above that is not noticed. Two hostile relays can move a node to TCP for 30 minutes, which costs it only speed.

The connection ends with the reason `Local`. `Reset` would have been simpler, but a stall can end within the 3 s in which a reset counts as a provider's [refusal](own-outage.md).

## How to find the end of an outage

A shorter back-off would multiply the dials to a dead provider. So only a node that hears nobody dials faster, and it dials one provider at a time. The first version failed two old fault tests:

- **A provider that sheds its callers got a dial every second.** A captive portal hangs up in the same way, so a node can't tell them apart. After a hang-up it now dials only its former relays.
- **A stale majority won a round.** We guessed that a dial which was lost in the outage had counted as the provider's time-out, mended that, and the test still failed.
  The round's deadline had been running during the outage, and only the slow recovery had made the round begin again. Now each of these dials tells the cross-check that the node is cut off.

If every provider hangs or has its port closed, a node with no peer makes 1.1 more dials a second, beside the 0.6 of its 14 back-offs.

## Both IP versions

| Option | Verdict |
|---|---|
| Always dial providers over IPv4 | A relay behind a carrier's NAT, which only IPv6 can reach, would never be listed |
| Alternate between the versions | Needed, or a node with only IPv4 is told of no relay that has both. It does not help a maker that has only one version |
| **Also let a relay name its other address in `Welcome`** | Chosen. A false address costs takers one failed dial, and a maker could name any address anyway |

## What remains

- Traders with only IPv4 and only IPv6, and no translator, meet only if the maker has dialled a relay that has both. A maker seeks a host with IPv4, but not one with IPv6.
- A translator whose prefix is neither public nor `64:ff9b::/96` works for IPv4 addresses, but not for providers' names.
- A node that has not slept takes a peer for live until its connection ends, which is up to 27 s over QUIC and 60 s over TCP. Until then only the back-offs find the line.
- A router that forgets a UDP flow in under 10 s can delay a block until the next keep-alive.
- A node that has turned to TCP keeps the reach that it had, and still accepts QUIC callers.
- The model has none of these networks, so only the router tests cover them.
