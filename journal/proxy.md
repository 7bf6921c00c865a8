# Going through a proxy

Every provider saw each trader's IP address beside the wallet's lookups. A proxy hides it only if nothing else leaves, and the node had five other ways out:
name look-ups, QUIC, its listener, requests to the router, and the second node that `--verify-release` starts.

| Question | Choice | Why |
|---|---|---|
| Is the proxy a setting in `Config`, or a `Transport`? | A `Transport` | The second node gets a new `Config` and the same transport, so a setting would have leaked there |
| How many circuits? | One for each provider, and one for all relays | One for each dial would put a circuit's building into the 3 s that an order gives providers. Relays all see the same node key, so separate circuits would hide nothing |
| Does a refusal through the proxy count? | Never | An exit can forge one on a single circuit, while the [test of the line](own-outage.md) passes on another. So a provider that is down costs a start the whole round |
| May the proxy have a name? | No | Looking it up would go round it |

## What was run

Two nodes ran the main job over a private network of seven Tor processes, against litecoind. Each had a namespace of its own with a default route, and `tcpdump` on every interface. Two of the three providers had only onion addresses.

- One node restored a wallet, paid the other and posted a quote. The other bought from it in 0.5 s, restarted and caught up.
- The captures had no packet but those to the proxy and the API. A datagram that we sent as a control did show.
- Tor's control port listed six circuits with streams, and each led to one provider.
- The third provider was on loopback, to be reached through an exit, and was never reached. So the restart took the 45 s that any dead provider costs.

`scripts/check-tor.sh` now keeps such a run, without the capture: it lists each trader's sockets at the end. A buyer sleeps through 20 blocks, wakes, and takes a standing offer and a live quote.
One of its two providers is reached through an exit. Its exits accept every address, in a namespace that has only loopback; those of the first run accepted only `127.0.0.0/8`, which is the likely reason that no client chose them.
The script took 118 s on a saturated machine, 96 s of them before Tor carried both providers, and so is not in the suite. The suite has `microsocks`, with named providers, a relay, and a firewall that counts every other packet.

## What remains

No deadline grows with the round trip. On the public Tor network a first circuit to an onion can be slower than the 8 s that a dial gets, and an exit can stall one on purpose. That provider then has no say in the round.
Providers' calls can also be linked by their timing and their content.
