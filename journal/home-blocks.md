# New blocks in the home world

Figures are modelled p99 waits until both balances are ready, with seed 1, the small size and one run each, unless they say otherwise. A change of topology
alone moves such a figure by about 0.05 s.

**Problem.** The targets are 1.2 s for a mean block, and 2 s for a full one and for a reorganisation, at 200,000 nodes. At 2,000 nodes the waits were already 1.20, 1.90 and 2.32 s.
The model's breakdown put the ledger at 0.8, 1.5 and 1.5 s, so the wallet's search was the first bottleneck.

## Results

| Nodes | Mean block | Full block | Reorganisation | Copies from a provider |
|---|---|---|---|---|
| 2,000, before (033c291) | 1.20 s | 1.90 s | 2.32 s | 15.6 |
| 2,000 | 0.77 s | 1.37 s | 1.52 s | 16.6 |
| 20,000 | 0.81 s | 1.52 s | 1.68 s | 16.6 |
| 60,000 | | | 1.72 s | 16.6 |
| 200,000 | 0.84 s | 1.62 s | Not run to its end | 16.6 |
| The largest of those, mobile lines alone | 1.05 s | 1.84 s | 1.90 s | |
| The same, the nodes that block UDP alone | 0.76 s | 1.61 s | 1.75 s | |
| **Measured**: 80 real nodes on 8 cores, seed 5201, before (2925737) | 1.58 s | 2.08 s | 3.02 s | |
| **Measured**: the same at d57aea7 | 0.64 s | 1.75 s | **2.12 s, a miss** | 12.1 |
| **Measured**: with the three changes under [the standard world](#the-standard-world); seed 5202, and 5201 to 5203 | 0.57 s | 1.40 s | 1.42, 1.65 and 1.94 s | 10.8 |

The run at 200,000 is of be2e28e before its last rebase, and the other modelled ones are of d57aea7. A real run of the reorganisation has 80 waits, so its p99 is
its slowest node, which in the miss was on a mobile line. [The model leaves out](home-world.md#against-measurements) the overflow of such lines.

`home-reorg` at 200,000 nodes had not reached its reorganisation after 42 minutes. Every wallet then [visited its frozen provider](#a-provider-that-is-late) at each block, and each modelled second of that
crowd took 30 to 100 s. That run has not been repeated. By the full block's growth, the wait there should be about 1.8 s.

## The wallet's search

The search began once the ledger had the block. It asked for 14 signed digests and then for the filter, each through two relays, and about a tenth of those calls ended at a provider.
Starting it at the header would have hidden the round trips. But by arithmetic each provider would still have had thousands of visits within a second of each block.

| Option | Verdict |
|---|---|
| The same calls, from the header on | The providers' load still grows with the fleet. Not built |
| A second gossip for digests | It doubles the messages and the signature checks at the busiest moment. Not built |
| One answer with all 14 digests, down a tree | The slowest provider holds up the answer, and one that is dead holds it up at every level. Not built |
| Filters as further slices of the block | Nodes with no wallet would fetch them too. Not built |
| **A hash of the filters in the statement** | Chosen. It costs 17 bytes for each run of like statements, and no signature |

[The first design](wallet-filters.md#sparing-the-providers) had turned that option down for two reasons. A statement does wait about 15 ms for its filter, but statements
reach a node well before the block does. And a claim without an annex has the same signed bytes as before, so kept evidence still verifies.

A filter is then data that anyone can check. Each node asks for it from the peer that brought the header, and those peers form a tree with no cycle. With this alone, the waits at 2,000 nodes
in a shorter scenario were 0.80, 1.45 and 1.53 s, which were the ledger's own.

**What went wrong.**

- A node first tried its next peer every 0.4 s. Filters queued behind the slices, so at 40,000 nodes leaves ran out of peers and went to the providers, and the slowest took 13 s. A node now tries
  another peer only once it has the block, and a member's filters go before the slices.
- The frozen provider of `home-reorg` made every wallet wait 1.5 s for its annex, which gave 3.5 s. A wallet now awaits no provider that the node has given up on. Its standing could not
  say that, because a reorganisation gives every provider a new grace.
- The lab took a base-coin total for unknown while any provider was unheard, so with one provider gone no wait ever ended. A right total now ends the wait. A wrong one is excused as before.

## A provider that is late

A wallet that has no annex from a provider 1.5 s after the block visits it, because relays might be withholding the annex. So a provider that is frozen, a block behind or without an annex meets the whole fleet at each block.
[Addenda](unhelpful-providers.md#the-late-provider) have since ended that. The cure below was built in 5163445 and taken out again, because it let liars hide a deposit.

| Option | Verdict |
|---|---|
| Visits with jitter | To stay within a provider's line, 200,000 visits need a minute, and the wallet waits 5 s. Not built |
| Relays ask, and pass on the answer | The answer is unsigned, and a signed one is the annex. Not built |
| Waiting for the next heartbeat | One provider could hold every wallet for 10 s or more. Not built |
| A late provider signs more often by itself | It covers only a provider that knows that it is late. Not built |
| Its members prompt it, and wallets visit only when its statements stop | Built, and removed |

These are for the frozen provider of `home-reorg`, counted from `--trace provider-6`. The bytes are arithmetic, at 1.2 KB for a visit's greeting and 0.2 KB for a statement.

| For each block | 2,000 nodes, before | After | 8,000 nodes, before | After |
|---|---|---|---|---|
| Visits | 1,984 | 0 | 7,984 | 0 |
| Bytes sent for them, or in prompted statements | 2.4 MB | Under 0.1 MB | 9.6 MB | Under 0.1 MB |
| A node's bytes over the bundles', in the whole run | 1.19 | 1.21 | 1.20 | 1.23 |
| The reorganisation's wait | 1.53 s | 1.52 s | 1.65 s | 1.63 s |

**What it costs.** The lab's stale provider signs an old block, but answers a visitor about the new one. With one that is a block behind, the wait for base coin at 500 nodes rose from 2.5 to 5.7 s, since the wallet
believed the statement and waited out its 5 s. A provider that really lacks the block was always awaited like that. Not awaiting one that was late for the last block too would let liars hide a payment just as it recovers.

**What went wrong.**

- A statement of lag that was signed 3.5 s after the block cancelled the visit for good. A lying majority, with relays that withheld what the honest provider signed next, could then hide a deposit for about 15 s.
  [A review](review-of-fixes.md#a-fourth-review-of-changed-checks) found that by reading. A second try should cancel a visit only for a statement that was signed after the wallet's wait had ended.
- A visit that was put off could end after the 5 s. Liars could then hide a payment by passing on the honest provider's lag and withholding its annex, so such a visit added 1.5 s to the wait.
- The test of that passed without the addition. The faucet's payments are marked, so the wallet had read the deposit in the bundle. The older test of forged annexes had the same flaw.
- Two of 80 `crowd` seeds broke promise 2. Their providers were late because their tiny lines were full, and prompted statements queued ahead of the next block's. So a provider with under 2 Mbit/s ignored prompts.

**The model's slowness.** A profile at 20,000 nodes was flat, but for one step that grows with the square of a crowd. Each closed connection searched the host's whole downlink queue, which a crowd also fills. Such searches took
at most 0.24% of the time there, or half a second for each block. A hundred times that fits what was seen at 200,000. The queue now has an index by connection.

## The block

With the wallet out of the way, leaves finished 0.4 to 0.6 s after their relays, and a relay's first slice came 0.35 s after its header. Each change below was a switch in one build, tried alone at 8,000 nodes.

| Change | Mean block | Full block | Kept |
|---|---|---|---|
| None | 0.85 s | 1.69 s | |
| **Stripes as wide as each relay's uplink for a leaf** | 0.81 s | 1.54 s | Yes |
| **Pushing between relays: three slices from the first announcer** | 0.80 s | 1.59 s | Yes, with four |
| Near and fast peers: only fibre relays stay at the providers | 0.81 s | 1.57 s | No. A provider can't check an uplink, so liars would claim the places |
| Announcements every 25 ms in a full block, not 75 | 0.85 s | 1.61 s | No. [The longer gap](push-and-pull.md) saves a sixth of a node's writes |
| Every 10 ms, in every block | 0.81 s | 1.58 s | No, for the same reason |
| Up to 320 places on fibre, not 128 | 0.81 s | 1.66 s | No |
| The rarest slices first | 0.82 s | 1.69 s | No |
| Relays served one slice at a time in turn, or leaves | 0.84 s, 0.83 s | 1.67 s, 1.66 s | No |
| Half the least window, or twice | 0.82 s, 0.82 s | 1.67 s, 1.70 s | No |
| Half the margin for a race | 0.81 s | 1.69 s | No |
| Leaves served alongside relays, not after them | 0.83 s | 1.72 s | No |

At 5,000 nodes the two kept changes together took a full block from 1.75 to 1.52 s, and sending filters first then gave 1.44 s. Pushing between relays had [failed before](push-and-pull.md), when
relays asked each other for the same stripe. The peer that brought the header can't be waiting for the relay, so there is no such circle.

Three candidates were judged by arithmetic, and not built:

- **Cut-through forwarding.** A slice is passed on once it is checked, and one takes 6 ms on a cable uplink. Forwarding its packets unchecked would save about 30 ms over all hops, and let a liar's bytes through honest relays.
- **Erasure codes.** A mobile node loses two packets of a mean block and 13 of a full one, and each holds up its whole stream for 0.14 s. Parity would have to cover several streams of eight, on the line that is
  already the bottleneck, and it can't be checked against the header.
- **[Sending transactions ahead](fewer-bytes.md).** Its reasons stand, and the targets are met without it.

## The floor

A tenth of the lines are mobile, so the fleet's p99 is their p90. No byte arrives before the header does, the line then needs its time, and nine in ten such nodes lose a packet.

| At 200,000 nodes | Mean block | Full block |
|---|---|---|
| The header's hops, to nine in ten mobile nodes (modelled) | 0.15 s | 0.15 s |
| The slices at 10 Mbit/s, with framing | 0.08 s | 0.51 s |
| One repeated packet | 0.14 s | 0.14 s |
| **The floor** | 0.37 s | 0.80 s |
| The wait, and its ratio to the floor | 0.84 s, 2.3 | 1.62 s, 2.0 |
| When the median dialable relay has the whole block | 0.49 s | 1.15 s |

A reorganisation moves about as many bytes as a full block. The floor leaves out the uplinks, which must multiply 224 copies into 200,000 at 0.19 s for each full one. That spread
among the relays is now the bottleneck: a leaf on cable finishes only 0.17 s after its relays.

## Other worlds

The shares, each halved and doubled at 1,000 nodes, with no liars. The others give way in proportion. The nodes that block UDP are in brackets.

| Share | Half: mean, full, reorganisation | Double: the same |
|---|---|---|
| As assumed | 0.71 (0.54), 1.30 (1.22), 1.37 (1.26) | |
| Fibre | 0.75 (0.60), 1.54 (1.58), 1.65 (1.65) | 0.66 (0.53), 1.06 (1.03), 1.10 (1.06) |
| Cable | 0.72 (0.50), 1.22 (1.22), 1.29 (1.17) | 0.69 (0.73), 1.59 (1.72), 1.74 (**2.15**) |
| DSL | 0.70 (0.56), 1.26 (1.15), 1.34 (1.36) | 0.69 (0.61), 1.59 (1.58), 1.70 (1.75) |
| Mobile | 0.61 (0.52), 1.30 (1.35), 1.34 (1.34) | 0.81 (0.63), 1.34 (1.30), 1.46 (1.31) |
| Open and mapping routers | 0.81 (0.64), 1.94 (1.97), **2.27 (2.27)** | 0.69 (0.56), 1.05 (1.38), 1.22 (1.33) |
| Punchable, with 1.5 times for double | 0.73 (0.59), 1.29 (1.23), 1.38 (1.42) | 0.75 (0.59), 1.54 (1.46), 1.78 (1.58) |
| Random ports | 0.72 (0.63), 1.06 (1.09), 1.18 (1.18) | 0.83 (0.63), **2.32 (2.57), 2.75 (3.13)** |
| No UDP | 0.73 (0.59), 1.25 (1.19), 1.36 (1.40) | 0.73 (0.59), 1.36 (1.36), 1.47 (1.42) |

The two worlds that miss have six and nine leaves for each dialable relay, where the assumed one has three. Only those relays can reach a leaf, so their uplinks set the wait.

With 0.5% dialable (`home-few-dialable`), each has 60 leaves, and 60 full blocks take a mean uplink 11 s.

| Nodes | Mean block | Full block | Copies from a provider |
|---|---|---|---|
| 2,000 | 3.1 s | 17.3 s | 18 |
| 8,000 | 3.6 s | 12.9 s | **55** |
| 20,000 | 3.8 s | 13.6 s | **129** |
| 60,000 | 3.7 s | 14.5 s | **197** |

From 8,000 nodes on the wait creeps up by 12%, probably as the providers carry a smaller part, and stays near that floor. But **the copies miss their limit of 20**, because leaves that have had nothing for some seconds turn to the providers. Serving leaves one slice at a time in turn keeps them from that. At
3,000 nodes it took the copies from 32 to 17, and the wait from 14 to 31 s, since the leaves of a DSL relay were no longer rescued. It was not kept.

## Nodes and providers that vanish

In `home-vanish` a quarter of 2,000 nodes and 6 providers vanish just before a full block.

| | p99 | Target |
|---|---|---|
| Tokens, in a run without wallets | 1.49 s | 3 s |
| Tokens and base coin | **6.53 s, a miss** | 3 s |
| Both, for the next block | 1.36 s | |

A provider sent at most 10.5 copies. The miss is the 5 s for which a wallet [waits for each provider](../docs/promises.md#1-balances-are-right), and it is chosen. A provider that has just vanished looks like an honest one that is a moment
behind a lying majority. A wait of 1.5 s would meet the target, and would let those liars hide a payment whenever the honest provider's full node is that late.

## The standard world

Sixteen scenarios were played at 1,000 nodes on the release and on this code. Fourteen were within 5% of the release or quicker. `weeks-away`, whose history none of this touches, was not: it took 34 s against 22.

`no-good-relay` had slipped unnoticed from 9.3 s to 16.6 s, since it was in none of the scheduler's comparisons.

| Cause | p99 once mended |
|---|---|
| Each relay that withheld a bundle counted as a queue in the node's own line, which put off the next request by 1.6 s | 10.9 s |
| A wrong guess: members that joined late kept the block rationed. They could, and no longer can, but that was not it | 10.9 s |
| A provider's member passed its last slice from one withholder to the next, and kept the block rationed for 2 s longer. A race now prefers a peer that has delivered | 9.3 to 9.7 s with three seeds, against the release's 9.0 to 9.3 s |

## The model

Copies of the wallet now share their keys and their filters, so a node takes about 135 KB in all. `home-block` at 200,000 nodes was 1.2 billion events, and took 26 minutes on 8 cores and under 31 GB.
A fifth of the time had gone on the `bitcoin` crate's filter reader, which takes one bit at a time, so the wallet now decodes filters itself. A property test holds it to that reader.

The model's TCP and lines were checked again against [the three measured rows](home-world.md#against-measurements). Those were measured on a protocol that had only TCP, so today's windows and lines ran under that of 7582889, at 1,000 nodes.

| Modelled and measured | Full block | Wake |
|---|---|---|
| CUBIC, no loss | 1.77 s, 1.9 s | 4.99 s, 5.3 s |
| CUBIC, 1% loss | 2.06 s, 2.3 s | 21.5 s, 22 s |
| BBR, 1% loss | 1.78 s, 2.1 s | 5.59 s, 5.9 s |

All six are 2 to 15% too short.

## A regression that did not repeat

Among 40 real nodes with seed 2, a full block's median wait was once 1.6 s against 0.9 for 0.4.0, a reorganisation's 2.3 s against 0.95, and nodes sent 39 to 56% more packets. We suspected the rarer acknowledgements.
The same pair, run again, gave 1.43 s against 1.14 for the full block, but 1.24 s against 1.79 for the reorganisation, with 18% fewer packets.

Four more pairs played eight full blocks with that seed. Each pair ran side by side, at a load of about 200 to 550 on 32 cores. A cell has 0.4.0 and then b35f89d7.

| Pair | Leaves, of 11, that no provider supplied | The providers' share of the bytes | The busiest relay's MB a block | A node's packets out a block | Median wait, s |
|---|---|---|---|---|---|
| 1 | 0, 4 | 85%, 80% | 0.9, 2.1 | 288, 292 | 0.84, 0.91 |
| 2 | 0, 1 | 84%, 80% | 0.7, 1.4 | 285, 320 | 1.06, 0.93 |
| 3 | 2, 0 | 83%, 87% | 1.3, 0.8 | 284, 250 | 0.67, 0.65 |
| 4 | 3, 6 | 74%, 60% | 2.1, 3.0 | 326, 415 | 1.10, 1.22 |

A node received 716 to 743 KB a block in all eight runs, so the further packets are not repeats. They are slices that relays send in place of providers, and in both builds the busiest relay's load follows the leaves that have no provider.
The seed does not fix that number. By the code, nodes that start together fill every provider, relays push leaves out and then give most places back, and a leaf with three relays does not ask again.
The newer build had more such leaves in three pairs of four, which is too few to show or exclude a bias. The model shows none in the waits:

| Modelled, in seconds | 0.4.0: median | p99 | b35f89d7: median | p99 |
|---|---|---|---|---|
| A full block among those 40 nodes, six seeds | 0.31-0.32 | 0.95-1.13 | 0.31-0.33 | 0.88-1.04 |
| Their reorganisation | 0.40-0.42 | 1.08-1.42 | 0.39-0.42 | 1.00-1.33 |
| A full block after all start within 0.5 s, twelve seeds | 0.32-0.38 | 1.05-1.38 | 0.32-0.35 | 0.87-1.47 |
| The reorganisation of `day-good`, 500 nodes, three seeds | 0.82-0.84 | 1.29-1.30 | 0.82-0.84 | 1.28-1.29 |

A real `day-stopped` once took 6.0 s after its reorganisation, at a load of about 400. Even its fibre nodes took 4.6 s at the median, which points to the machine. The model gives 1.34 s for those 75 nodes and that seed.
Played again side by side, at a load of 100 to 220, b35f89d7 took 1.62 s at the median and 2.08 s at most, which still misses the target of 2 s. 0.4.0 took 1.44 and 6.58 s.

## What comes next

1. The whole fleet visits [a provider that is late](#a-provider-that-is-late) at once. Its limit on greetings sheds most of that crowd.
2. Leaves behind random-port routers could reach punched relays by trying many ports. That is the way to the worlds that miss above.
3. A wallet that has read a block's bundle needs no filter of its token transactions, which are most of a full block's.
