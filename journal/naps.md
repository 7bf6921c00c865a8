# Where a nap's round trips go

`day-good` took 2.4 s after a nap, for a target of 2.2 s. Every wait in that tail is on a mobile line, of 10 Mbit/s down and 2 up, with 2% loss. This is one such node's trace, for 16 blocks:

| Seconds | What had happened |
|---|---|
| 0.29 | Providers had answered the nonce, and named relays |
| 0.44 | The headers had come. The wallet sent its lookup to all 14 providers |
| 0.53 to 0.77 | Relays had welcomed the node, and each was asked for one bundle |
| 0.89 | All lookups were answered |
| 0.91 | The first bundle began to come |
| 1.53, 1.71, 1.90 | The node hung up on three relays that had asked it to move, and asked others for five of their bundles |
| 2.49 | It was ready |

We had expected the cross-check to be at fault, and it was over first. We also took the lookups for harmless, since they end early. But they fill the uplink just when the greetings and the requests for blocks need it.

The runs below have 800 modelled nodes in the home world, of which 320 return from 14 blocks away within 70 s. The figures are for seeds 1 to 4, in seconds.

| Change | p99 over all lines | Median on mobile lines | Median on fibre | Kept |
|---|---|---|---|---|
| None | 2.30, 2.40, 2.30, 2.24 | 2.08 to 2.16 | 0.51 to 0.59 | |
| [Two bundles asked of each relay at once](attempts/two-bundles-at-once.patch) | 2.35, 2.27, 2.27, 2.43 | 2.05 to 2.11 | 0.60 to 0.65 | No |
| A move waits until a short catch-up has ended | 2.34, 2.13, 2.10, 2.02 | 1.94 to 1.98 | 0.52 to 0.56 | Yes |
| That, with two bundles at once | 2.04, 2.03, 2.13, 2.03 | 1.95 to 1.98 | 0.59 to 0.66 | No |
| That, with the lookups paced at 1 Mbit/s | 2.06, 1.99, 2.11, 2.03 | 1.83 to 1.87 | 0.80 | No |
| That, with the lookups paced only until the first answer | 2.04, 1.98, 2.10, 2.03 | 1.82 to 1.85 | 0.52 to 0.58 | Yes |

With both changes, `day-good` took 2.18 s at 2,000 nodes in a fresh seed, so the margin is thin. With the first alone it took 2.29 s at 500 nodes.

A fixed pace suits only the slowest line. Ending it at the first answer makes it last one round trip, which is short on the lines that are fast.
Putting moves off changed no wait in `full-block`, `home-block` or `crowd`, at 500 nodes. A long catch-up still moves at once, since there an idle relay is worth more than the bytes that are lost.

## On real processes

Real naps took 3.3 to 3.6 s at worst, for a target of 3, where the model gave 2.3. We printed every input, output and datagram of 11 mobile nodes that lacked 15 blocks, among 100 real ones.
We had expected eight relays to overflow the line's buffer, which the model leaves out. They did, by 140 KB, but the ledger was synced after 2.2 s, much as modelled. The wallet took 1.1 s more.

We first read its 14 late calls as requests for a payment's proof, and designed a way to send those early. They were lookups, which [a wallet's first sync made again](bugs/first-sync-discards-lookups.md). The lab's real wallets have never been synced when they wake.

A paid wallet needs three answers in turn, and two of those rounds ask all 14 providers. With 2.5% loss each way, nearly every wake loses the last packet of some flight. Only a probe time-out then repairs it, which is about three round trips on a new connection.
A ping after each flight shows the gap in one.

| Step before the first block | Before | Now |
|---|---|---|
| The handshake with a provider | 1 | 1 |
| Its welcome, which names relays | 1 | 1 |
| The handshake with a relay, while the headers come | 1 | 1 |
| Its welcome | 1 | With the request |
| The request | 1 | 1 |

Four round trips take 0.56 s on a mobile line, and 1.27 MB take 1.07 s, so **the floor is 1.63 s**. The monitors' reports and the cross-check run beside the download.

| Real processes, one run each | Load on 32 cores | Mobile lines: median | Slowest | Fibre: median |
|---|---|---|---|---|
| Before | 168 | 3.12 | 4.28 | 0.73 |
| The wallet keeps its lookups, and requests follow the `Hello` | 79 | 2.54 | 3.37 | 0.60 |
| **And a ping follows each flight for 3 s** | 67 | 2.14 | 2.56 | 0.61 |

In these runs the ping did not help a lost welcome, because [a caller then left its first packets unacknowledged](bugs/first-packets-unacknowledged.md).

The first row ran on a busier machine, which the fibre column puts at about 0.1 s. The ping's cost to a provider's processor was not measured, and the model does not play it.

In the model, with 800 nodes of which 320 return, three changes to the swarm together took the p99 from 2.19 to 1.96, and the mobile median from 1.96 to 1.86. The p99 on cable rose from 1.42 to 1.59. They were not measured apart:

- A request for a block follows the `Hello` to a relay.
- A relay that has no place still supplies the nap. In one trace, four of the first eight had none.
- Two providers are asked for the headers. One lost packet there had cost 0.4 s.

Saving relays' addresses across restarts, with headers in the welcome, could remove one more round trip. It was not built. A node without UDP still loses 1 s to a lost SYN, because the round waits for every provider.
