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

Five round trips come before the first block: two to a provider, two to a relay and the request. Saving relays' addresses across restarts could remove two, less the one for the headers, and was not built.
The rest is slow start, loss and the bundles' bytes.
