# Relaying from behind a router

Figures are modelled (`kestrel lab model`, seed 1, one run each, 2,000 nodes unless said). They time the ledger, without wallets.

**Problem.** Only a node that anyone could dial relayed. In the home world that is 3% of the fleet, or 10% with port mapping. Release 5b2e521
took 18 s at p99 over a full block there, and 20 s over a reorganisation. Another 60% of routers keep one outside UDP port, and their uplinks stood idle.

## Choices

Those not chosen were judged by argument, and not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who introduces? | Any relay that the node has dialled | Providers. They would need the keys of the whole fleet, and a connection to each relay |
| When does the caller dial? | After the relay has said that it punched | At once, which saves a round trip. In a trial behind nftables, a packet that came before the punch made the router give the path another port |
| Which addresses are passed on? | Only the one at which the introducer completed a handshake | A list that each node declares, as in ICE. Anyone could then name a stranger. A node with IPv4 and IPv6 is passed on at each by whoever met it there, and its key shows that the two are one |
| What proves that a node is dialable? | A call over TCP | A call over QUIC. It would come in through the hole that the node's own visit had made |
| A relay with no free place | It punches anyway, and introduces the caller to the next | Refusing. Where dialable relays are few, all their guests fill up, and a newcomer would get no further |
| How does a new relay tell its peers? | A `Profile` on the open connection | Dialling again, as before. That dropped requests in flight during a start, and in `laggards` seed 21003457 a node then confirmed a stale tip |
| What stops a chain of accomplices? | Each punched relay counts against the group at which its chain began | A cap on each group alone. Liars never leave, so by chance they would in time replace every honest relay |

A lying introducer can still name a stranger's address, as a lying referral always could. No signature helps, because keys cost nothing.
What is bounded is the harm: one dial for each request that the node itself made, and about 12 in ten minutes from an introducer that keeps failing.

## Results

| p99 (p50), seconds | `home-block`, full | `home-block`, mean | `home-reorg` |
|---|---|---|---|
| 5b2e521 | 18 | 17 | 20 |
| Introductions, with QUIC and port mapping | 1.68 (0.86) | 0.77 | 1.96 (1.00) |
| That, and a node keeps one dialable relay, not two | | | 1.91 (1.01) |
| Or half of a provider's places go to punched relays | | | 1.92 (0.95) |
| Or a dialable relay serves its guests last | 1.40 (1.13) | 0.78 | 1.68 (1.28) |
| **The last two together** | 1.38 (0.91) | 0.76 | 1.66 (1.09) |
| All three | | | 1.71 (1.04) |
| Target | 2 | 1.2 | 2 |

The second row's gain was not split among its three parts. At 20,000 nodes that row is 1.81 s for a full block and 0.90 s for a mean one, and a provider sends
at most 14 copies. The table's runs sent 11 to 14, against a target of 20.

Waits by router showed where the tail was. Relays had a full block after 0.8 s, and the 30% who can use only dialable relays after 1.4 s, because those
relays served other relays first. Serving guests last moved the delay to the punched relays, which then got every block through those same guests. Giving them
places at the providers took it away again. A punched relay visits one provider each hour to be called back, which refills those places.

The slowest are now on mobile lines, at 1.5 s. Their floor is about 0.9 s: 0.5 s for the bytes, and a header, a request and a reply over 200 ms round trips after the first hop.

Seven standard scenarios stayed within 5% of 5b2e521 with the second row's build. The largest change was `few-relays`, from 3.18 s to 3.34 s.

## With 0.5% dialable

Punched relays hardly notice, and have a full block after 1.4 s at p99. But each dialable relay now has 60 leaves that can reach nobody else, and 60 copies take
a mean uplink about 9 s. A host stretches its places furthest for the node with the fewest relays, so that all of them get one and none falls back on the providers.

| One block of each size | Full block, p99 | Punched relays alone | Mean block | Copies from one provider |
|---|---|---|---|---|
| 2,000 nodes | 12.0 s | 1.40 s | 3.8 s | 13 |
| 10,000 nodes | 13.8 s | 1.43 s | 5.1 s | 53 |
| 20,000 nodes | 13.6 s | 1.48 s | 4.0 s | 86 |

At 2,000 nodes the providers' own places still carry a part of those leaves. From there on the wait is flat, but the copies miss their target.
Our reading is that leaves which wait this long turn to a provider, whose ration ends 6 s after its members have the block.

## Next

- A provider's ration should outlast the queue at a full relay, so that the copies stay under 20 with 0.5% dialable.
- Leaves behind random-port routers could reach punched relays by trying many ports at once. That is the only way to lift the floor above, and the only way in which
  their uplinks could carry new blocks. Today they give only history back.
- A maker lodges only with dialable relays and providers. Where those are scarce, a punched maker may have none, and should keep one place in need.
- Every relay carries the offer book, so over three times as many nodes now do. Its cost was not measured.
- A provider lists a relay at the one address that it visited from. A relay that always comes over IPv6 is never named to nodes without it.
- The model plays neither IPv6 nor a change of address. Rule tests cover both.
