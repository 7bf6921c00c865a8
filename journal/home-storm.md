# A release storm and a full night in the home world

Both were 3 to 10 times over the time of the node's own line. **Both still miss their targets in every run so far,** but the storm [should now meet its own at full size](#what-200000-nodes-would-give). All figures are modelled, with one run each.

## The storm is bound by uplinks

We printed what each kind of host sent in each second. The node's own line is the wrong floor. Arrivals demand *D*, providers give *S* = 1.3 Gbit/s, and new relays add *k* each second.
Served in order, the longest wait is (*D* − *S*)² / 2*kD*. At 18.6 KB a block, *D* is 11.4 Gbit/s. With every relay's whole line *k* is 1.1 Gbit/s, which gives 4 s.
But relays sent only about 45% of their lines, which gives 9 s, and the median is 13 s. A mobile line needs 20 s by itself.

The tail has a second cause. Leaves are 30% of the fleet, and reach only providers and the dialable tenth. They queued there with nodes that punched relays could have served.
Leaves without UDP came last, and they are 5% of the fleet, so they set p99.

| `home-release-storm`, 1,500 nodes, p99 in seconds | Cable | DSL | Mobile | On cable: punchable, random ports, no UDP |
|---|---|---|---|---|
| Before names, at the small size, 29.5 KB a block | 38.4 | 39.2 | 60.7 | 26, 33, 42 |
| With names, at full size, 18.6 KB | 25.3 | 25.2 | 35.1 | 17, 22, 28 |
| A node claims no wait at other hosts for a run that a punched relay offers | 22.1 | 22.8 | 33.5 | 18, 19, 24 |
| **That, and 5 s of head start for peers on TCP** | 19.3 | 20.5 | 34.2 | 18, 20, 19 |
| The target | 12 | 15 | 30 | |

The median stayed at 13.5 s. All kinds now wait alike, so no order of service can gain much more. The standard world has no punched relays and only TCP, so neither rule changes its order.

[Other options](attempts/storm-options.patch) ran at a quarter of the rate and of the providers' uplinks, with 400 nodes and 22.6 KB a block.

| Option | Cable's median and p99 |
|---|---|
| No change | 14.7, 24.8 |
| Claiming no wait once two punched relays offer the run | 15.4, 23.7 |
| That, and 3 s for TCP | 15.0, 22.1 |
| That, and twice the lookahead | 15.1, 21.0 |
| The same with three times the lookahead, which takes 20 MB more | 14.1, 20.5 |
| Claiming no wait, and 12 punched relays in place of 6 | 15.0, 24.2 |
| Claiming no wait, and a pace that never backs off and grows five times as fast | 14.3, 25.9 |

We had suspected the pace, and the last row clears it. Hosts that made all punched callers wait 20 s longer did harm: before names, cable went from 17.8 and 32.0 s to 24.8 and 36.9 s.
No punched relay then got ahead of the others, so none had anything to give. Only the asker knows whether it has another source.

In a storm of 150 nodes with 5 providers, rules like the chosen ones took cable's p99 from 19.8 to 18.2 s, but its median from 8.6 to 10.9 s. A head start for dialable relays gained nothing there.

What is left is the half of the relays' uplinks that stands idle. A relay's estimate is 70 to 80% of its line, and it can serve only those few neighbours that are behind it.

A later count, at a quarter of the rate, showed whose uplinks those are. Punched relays with over 200 blocks sent 61% of their lines. Those with fewer sent 13%, and they had over half of the capacity. So the idle lines
belong to newcomers that have nothing to give yet. [Two more options](attempts/storm-steering.patch) gained nothing. These runs have 375 nodes and 200,000 entries, and [interim runs](interim-runs.md), at about 18.2 KB a block.

| Option | Cable's median | p99 on cable, DSL and mobile |
|---|---|---|
| No change | 10.6 | 15.4, 19.3, 28.4 |
| An introducer draws six relays, and prefers one that has caught up | 12.2 | 17.2, 17.7, 31.7 |
| **[Fewer second copies](interim-runs.md#second-copies)** | 10.9 | 16.3, 18.6, 31.2 |
| Nearly that, and nodes with over 40 Mbit/s of uplink claim 15 s more of waiting | 10.7 | 17.8, 19.0, 31.4 |

The third row may be slightly worse than the first, which one run cannot show. It was kept for the full night. The storm has not been run again at its full rate.

## With one provider stopped

The same storm took 37.6, 37.6 and 44.3 s, on a ledger of 50,000 entries at 22.7 KB a block. Each wallet's lookups then take 1,065 KB in place of 35 KB.
Providers sent only 665 Mbit/s of history, against 1,185, and the median wallet was ready 7 s after its tokens. Only wallets that arrive in an outage's first 45 s [make those lookups](unhelpful-providers.md#a-provider-that-is-down).

## What stands in the way at 5,000 nodes

`storm-release` with 5,000 nodes, the small size and seed 1 had a far longer tail than with 1,000, and rollbacks with no reorganisation. We guessed that the wait grows with the crowd, because the providers' uplinks stayed full.
**That was wrong. The rollbacks are the tail, and they also fill those uplinks.** [A patch](attempts/storm-tally.patch) printed each rollback, each dispute that ran out of time, and who sent what to whom. It changed no figure of the report.

| Build | Rollbacks | Median on cable, DSL and mobile | p99 | p99 of all |
|---|---|---|---|---|
| 0.6.0 | 79 | 9.0, 12.4, 29.4 | 55, 84, 43 | 62 |
| `ea6ccd31` | 59 | 9.2, 12.7, 30.6 | 43, 74, 41 | |
| `79d5b9c8` | 52 | 9.2, 12.5, 29.8 | 36, 31, 151 | 40 |
| The same run, tokens only, without those 52 nodes | | 9.1, 12.5, 29.8 | 25, 26, 39 | |
| The target | | | 12, 15, 30 | |

So 0.6.0 is as slow, though its rollbacks were only counted. About one node in a hundred rolls back, so a line's p99 jumps with the lines that they happen to have, and these single runs do not rank the builds. The rest of this section is from `79d5b9c8`.

### Each block starts a rush of disputes

All 52 rollbacks went back below run proofs, each after a forfeit by the provider that signs false ledger hashes. That is the fall-back of [N30](bugs/N30.md). It costs time and no right answer, since the node has shown none of those blocks.
But this liar wanted to answer, and its uplink had room:

1. Its lowest hash differs, so it loses each dispute without a conviction. It therefore [gets another](../docs/spec/disputes.md#who-gets-a-dispute) for each block that it signs, from every node that rests on proofs.
2. A block came 72 s into the storm, when about 3,500 nodes were ready. In the next 15 s the liar got about 15,900 `GetPastHashes`, retries included, and answered 3,500. Until then it had answered every one.
3. By the code, each costs 1 ms of a provider's 250 ms of effort a second, and the provider hangs up on the rest. It can't tell who is in a hurry.
4. A ready node's dispute may take three minutes, and its forfeit undoes nothing. A node that has just caught up has 10 s. All 52 forfeits came 10 to 16 s after the block.

The scenario of [the bug's test](bugs/disputes-rush-at-each-block.md) shows it in two minutes on one core. It has no other fault, and no provider's line is full.

| Nodes | Rollbacks | p99 |
|---|---|---|
| 1,000 | 0 | 7.0 s |
| 2,000 | 10 | 8.9 s |
| 3,000 | 27 | 13.3 s |
| 3,000, with no block | 0 | 7.0 s |
| 3,000, with 0.6.0 | 38 | 13.5 s |

By calculation, one provider can answer about 16,000 nodes between two blocks. With many more on proofs the rush would never end, and most catch-ups would run twice. A provider whose ledger is merely damaged would probably do the same.

### Where the providers' bytes go

| Seconds from the first arrival | Blocks from all providers | To whom |
|---|---|---|
| 3 to 83 | 840 to 1,000 Mbit/s, mostly proven runs | Half to leaves, and half to nodes that punched relays could serve |
| 83 to 93, as the arrivals end | 920 Mbit/s | 44% to the 52 |
| 93 to 133 | 890 to 920 Mbit/s, nearly all plain bundles | 84% to the 52 at first, and then 97 to 100% |

Each of the 52 fetched 123 MB of plain bundles, where a catch-up by proofs takes 27 MB. Providers sent 96% of that, **since relays that came by proofs have no plain bundles of those blocks.** The 6.1 GB take the providers 53 s.
Those nodes waited 27 to 163 s, and were 48 of the slowest 50. No other node waited over 42 s for its tokens.

The least that the swarm needs of providers is one copy, or 27 MB. They sent 16.5 GB, and relays sent 118 GB. A full line during the arrivals is no fault by itself, since a node asks every supplier that has room.
Arrivals demand 12.3 Gbit/s, and providers gave under a tenth of it.

### What is left without the rollbacks

The storm gets **better** as it goes on. These are cable's medians for tokens, without the 52:

| Arrived in | Dialable | Punchable | Random ports | No UDP |
|---|---|---|---|---|
| The first 30 s | 13.3 | 14.5 | 20.3 | 22.5 |
| The next 30 s | 7.2 | 7.2 | 11.9 | 14.3 |
| The last 29 s | 8.4 | 8.3 | 9.0 | 10.5 |

So the p99 of 25 s is the cold start that [the first section](#the-storm-is-bound-by-uplinks) describes, and it would still miss the target. Between 23 and 33 s, punched relays sent 42% of their lines and dialable ones 63%.
Leaves alone demand 3.7 Gbit/s, and dialable relays add 0.165 each second. If leaves had those lines and the providers' to themselves, that section's formula gives a longest wait of 6 s, besides a node's own line.

We listed these cures. [The next section](#a-provider-answers-once) has the one that was built.

- Give no further dispute over the same proven heights to a provider that has lost one. It may have been repaired, so this needs a rule for when it gets its say back.
- Spread the disputes that do not hold the ledger over their three minutes. That serves only about 45,000 nodes.
- Let the question say that its dispute holds, and answer those first. A provider could also keep its signed answer, since these nodes all ask for the same heights.
- Have some relays keep plain bundles, so that a fall-back does not land on the providers alone.

## A provider answers once

A dispute that ended with no conviction was opened again at each block that the provider signed. The same ledger gives the same answer, so that gained nothing, unless the provider had been repaired. The question was how a node can know that.

| When a provider that has answered is asked again | Verdict |
|---|---|
| Never, for the same proofs | Unsafe. A repaired provider may be the only one that can expose a false proof |
| After a new `boot`, or a wait that doubles | A provider that mends its ledger keeps its boot, so it would be heard as late as it had been wrong. By calculation, first waits of ten minutes would still triple the questions of a release storm |
| After a new `boot`, which it also draws when it mends its ledger | A new boot is not heard until it is anchored. Liars can make an honest provider revalidate, and would thus silence it |
| **After a new `boot` or `rewinds`, a signed count of the times that its ledger has gone back** | Exact, and needs no timer. It costs a byte in each statement |

Only the last was built.

### Why no honest provider loses its say

Call a provider's `boot` and `rewinds` its *epoch*. Within one, its ledger only grows, so its hash at any height that it has replayed stays the same.

1. A node skips a dispute only if the objection has the epoch of an earlier dispute, and its own proofs and their ledger hash are as they were then. So both sides would compare the same hashes.
2. That dispute must have ended in a way that a longer ledger can't change. Either the provider agreed up to the last proven block, or the first difference was at a plain block or off its branch. To leave a branch, it must go back.
3. **A slow provider is asked again at its next block,** as before. So is one that could not tell, had replayed only some of the blocks, or sent an answer that did not fit.
4. **A repaired provider has a new epoch,** and is heard at its first statement with a hash. Before, it had to wait for a new block.
5. The node notes the epoch when the dispute opens, from a statement that it already has. If the repair falls between question and answer, the old answer therefore counts for the old epoch.
6. The epoch is signed, and an old statement that a relay repeats can only cause one more dispute.

No rule for showing, holding or going back has changed. A liar can change its epoch at will and so be asked at each block, which gains it nothing over silence.

A provider keeps its last 64 answers that cover all the heights asked for. It drops them when its ledger goes back, and keeps none until the reads that were then under way have ended. A kept answer costs 0.4 ms of effort in place of 1 ms, which holds them to 40 Mbit/s.

`rules/disputes.rs` has a test for each of these cases. We broke the code in nine ways, and eight made a test fail. The ninth kept the memory across new proofs, where the rule for a provider that has yet to agree opens the dispute anyway.

### What it gained

These are single runs of `storm-release` with seed 1 at the small size.

| Build | Nodes | Rollbacks | p99 on cable, DSL and mobile | Longest | Providers' history |
|---|---|---|---|---|---|
| `70e2a9fb` | 5,000 | 63 | 51, 30, 162 | 179 | 18.0 GB |
| With the fix | 5,000 | **0** | 24, 26, 40 | 42 | 11.2 GB |
| The same | 20,000 | **0** | 19, 20, 36 | 44 | 41.1 GB |

**One rush remains** each time that such a provider first goes wrong, restarts or has a reorganisation. Every node on proofs then asks it once. By calculation, 200,000 take at least five minutes, in which catch-ups may run twice.
Spreading those questions would leave a false proof standing for longer. A count that left out shallow reorganisations would not be exact, since they can add up.

## Providers sent every node its first bundles

We expected the storm of 20,000 to fade once the cold start was over. **It did not.** From its second minute to its last, cable's median stayed at 8 s, and the providers' uplinks stayed full. Beside 1,200 nodes that had followed the chain, the same catch-up took 3.2 s.

The providers had sent 2.05 MB for each node, which is the 22 bundles after the release, and the wait for the first checked bundle was 4 s. That span has no run, since it has the token's genesis.
Every relay had those bundles on its disk. But `Holds` names one range that ends at the tip, and a proven run cuts that. The same would follow any release so near a span's end that its run is not worth fetching.

A relay now sends a newcomer that earlier range first, and a node keeps a range that the next `Holds` leaves behind. No message has changed. These are waits for tokens, by the time of arrival. [A patch](attempts/storm-switches.patch) printed each node's.

| Median and p99 in seconds | Cable | DSL | Mobile |
|---|---|---|---|
| The line's time for 26.1 MB | 2.1 | 7.0 | 20.9 |
| Beside nodes that have followed the chain, at 2 arrivals a second | 3.2, 4.4 | 7.9, 9.2 | 22.8, 23.9 |
| Before, with 20,000 nodes: the first 30 s | 13.7, 23.2 | 15.3, 23.8 | 32.6, 39.6 |
| From 60 to 90 s | 7.8, 12.0 | 11.6, 14.9 | 27.4, 30.4 |
| From 300 to 357 s | 8.1, 12.3 | 12.0, 15.2 | 28.5, 31.8 |
| **After,** with 5,000 nodes: the first 30 s | 15.9, 25.8 | 16.8, 26.4 | 35.4, 39.4 |
| From 30 to 60 s | 4.1, 17.2 | 8.5, 19.1 | 25.1, 32.3 |
| From 60 to 89 s | **3.6, 5.5** | **8.0, 9.3** | **22.9, 23.6** |
| After, with 10,000 nodes: the first 30 s | 13.1, 23.5 | 14.0, 26.3 | 32.8, 40.2 |
| From 120 to 179 s | **3.4, 4.6** | **8.0, 9.2** | **23.0, 23.9** |

With 5,000 nodes the providers' history fell from 11.2 to 6.4 GB, and the median from 10.6 to 8.1 s. The later build also has the downlink's budget, which by itself moved no median or p99 of these three lines by over 1.2 s in a storm of 2,000.

With 10,000 nodes the providers sent 6.1 GB, there was no rollback, and **the p99 was still 20, 22 and 38 s.** The first half minute was 2 s slower than before in one run, and no slower at the median in the other.

It has two costs. A leaf that is up to date may take such a relay for one that is behind, and offer it history once. A relay forgets the range when it restarts.

### Where the time goes now

| Mean seconds, with 5,000 nodes | Headers | First bundle | All data | Statements |
|---|---|---|---|---|
| The median hundredth | 0.43 | +0.27 | +7.2 | +0.17 |
| The slowest hundredth, which is on mobile lines | 0.87 | +2.0 | +34.4 | +0.33 |
| Cable, in the first 30 s | 0.47 | +0.64 | +13.3 | +0.18 |
| Cable, after 60 s | 0.42 | +0.22 | +2.9 | +0.17 |

After the first minute, every line's median is within twice its limit. The last ones are those of the cold start, who wait for other nodes' uplinks.
Arrivals demand 11.7 Gbit/s, the providers that serve give 1.1, and new relays add 1.15 each second. With every uplink full and service in order, the longest wait would be 4.2 s more than a node's own line takes. It is about 25 s more on cable.
In the first 10 s, fibre, cable and DSL all wait 18 to 21 s. Runs are fetched in order, so those nodes can take only from providers and from each other, and a newcomer's uplink has nothing to give them.

Two more switches of that patch gained nothing with 2,000 nodes, before the change above:

| Option | Cable's median | p99 on cable, DSL and mobile |
|---|---|---|
| No change | 14.0 | 22.8, 23.3, 37.9 |
| Leaves visit 13 further hosts, in place of 5 | 14.3 | 23.4, 23.9, 36.6 |
| Hosts give leaves 3 s of head start, and dialable relays 8 s | 15.9 | 25.6, 26.5, 39.2 |

### What 200,000 nodes would give

Arrivals come at one rate, so a larger storm has the same cold start and more nodes after it. **This is an extrapolation,** at the small size, and for tokens alone.

| Nodes over the target | Cable | DSL | Mobile |
|---|---|---|---|
| The hundredth that 200,000 allow | 1,000 | 500 | 200 |
| Before, of 20,000 | 662 | 325 | 302 |
| Their share among arrivals after 60 s | 1.1% | 1.5% | 8.2% |
| After, of 5,000 | 631 | 287 | 160 |
| The last of them arrived after | 46 s | 42 s | 38 s |
| After, of 10,000 | 477 | 212 | 157 |
| The last of them arrived after | 41 s | 36 s | 31 s |

So the earlier build would have missed on every line at any size. The later one meets all three if fewer than 40 of the other mobile nodes are late, and a run of under about 160,000 must still miss on those lines.

## The other crowds

These have seed 1. "Before" is the build with the disputes' fix, or one with the first changes to naps. "After" has the downlink's budget and the monitors' roots too. Every promise held in each.

| Scenario | Nodes | p99 before | After | Target |
|---|---|---|---|---|
| `storm-reorg`, small | 3,000 | 1.88 | 1.90 | 2 |
| The same | 20,000 | **2.27** | | 2 |
| `liars`, small | 20,000 | 1.61 | 1.62 | 2 |
| `all-wake`, small | 4,000 | 3.92 | 3.41 | 4 |
| The same | 16,000 | 3.79 | | 4 |
| `scaled-wake-30` | 1,000, for 200,000 | 1.9 | 2.7, and 2.5 later | 10 |
| The same at three times the scale | 1,000, for 600,000 | 53 | **154,** and **127** later | 60 |
| The same, with the monitors' own bytes given back, seeds 1 to 3 | 1,000, for 600,000 | 51, **65, 63** | 49, **81, 70** | 60 |
| `scaled-orders` | 1,000, for 200,000 | All bought, in 4.9 | All, in 8.2, and 8.0 later | 15 |
| The same at three times the scale | 1,000, for 600,000 | **8 of 750** bought | **35 of 750** | 99% |
| `scaled-seven-down` | 1,000, for 200,000 | **No total at all,** and tokens in 24.5 | **25.2** | 25 |

The model scales providers' members too, so its scaled rows can't be compared with real runs.

- **`storm-reorg` waits for data, and then for the wallet.** With 20,000 nodes the tokens' p99 is 1.92 s. The slowest hundredth has its first slice after 0.48 s, and its last 1.55 s later. Mobile lines have a p99 of 2.6 s, and cable 2.05.
- **`liars` grows with the swarm's depth,** from one honest provider. With 20,000 nodes the median has its first slice after 0.44 s, and its last after 1.29. We changed nothing, so 200,000 probably still take 2.1 s.
- **`all-wake`'s tail is its first three seconds,** when nearly all the relays that providers name are still asleep. A node tries eight in each 0.7 s. Cable's median is 2.3 s then, and 0.6 s after 20 s.
  Providers that drew half of their referrals as the latest to answer of 17 took the p99 from 4.06 to 3.73 s with 4,000 nodes, and from 3.79 to 3.49 with 16,000. [That switch](attempts/storm-switches.patch) was not kept, since relays that register often would be named up to 17 times as much.
- **Orders fill the providers' lines at the usual scale already.** Each makes 20 calls, and a provider sends 100 Mbit/s at its peak. At three times the scale it is offered 630 Mbit/s, and 40% is lost. The orders that we read failed because no provider said whether their coins were unspent. [That is open](bugs/orders-fill-providers-lines.md).
- **A wake at three times the scale waits for its total.** The tokens take 23 s. A provider is offered 720 Mbit/s, and monitors are asked 28 million times, where it was 12 before a lapse ceased to make a total sure. [The monitors had lost the chain](#why-the-wake-at-three-times-the-scale-was-slow).
- **With seven providers down, a block waits for statements.** Before the monitors' roots, the median had its data after 1.3 s and its statements 15.8 s later. A provider's line is offered 400 Mbit/s, against a limit of 70.

### Why the wake at three times the scale was slow

Every wallet got its total at one instant, so all had waited for one root. A monitor's line was full from the first second, with no node asking, because [the lab scales its own traffic too](bugs/scaled-monitors-lose-the-chain.md).
That did no harm while a lapse of 45 s made a total sure. We tried two changes to the product, and then gave that traffic back with this step:

```toml
{ at_s = 0, do = "line", monitors = "all", down_mbit = 0.30, up_mbit = 0.28, round_trip_ms = 80 },
```

It adds the most that a monitor used for itself at the usual scale, while the fleet slept: 136 kbit/s down and 117 up. A monitor uses about half of that between blocks, so callers gain up to a third. These are single runs with seed 1.

| Build | The wake's p99 | Questions for reports | With that step |
|---|---|---|---|
| `70e2a9fb`, where a lapse makes a total sure | 51 | 12.0 million | 51 |
| `416e955d` | **127** | 29.3 million | 49 |
| A: a monitor also gives each root to its lasting peers | **122** | 22.8 million | 52 |
| B: in a large fleet, a wallet that lacks only unheard providers asks once in 2 minutes | **132** | 13.5 million | 49 |
| Both | **142** | 13.8 million | 52 |

[Neither was kept](attempts/monitors-in-a-crowd.patch), since neither shortened the wait. B ends the flood of questions, but a wallet whose relays withhold the roots would wait up to 2 minutes, in place of 14 s.

With that step the median is still 45 s, as it was before. The monitors can't answer a waking fleet of that size, so nodes time the two dead providers by themselves.

**Other seeds miss the target even so, and by more than before.** The tail is in the tokens, and no wallet asked for a root with seed 2. We did not trace it.

| With that step, p99 for seeds 1, 2 and 3 | Tokens | Total |
|---|---|---|
| `70e2a9fb` | 19, 31, 29 | 51, **65, 63** |
| `416e955d` | 21, 44, 40 | 49, **81, 70** |

At the usual scale, `70e2a9fb` takes 2.2 s and `416e955d` 2.5, and both have the tokens in 2.1. So most of the step from 1.9 to 2.7 was the spread of single runs. A block's median did grow, from 1.21 to 1.39 s, and we did not trace that.

### What the model needs

| Scenario, at the small size | Largest run here | Processor time | Peak memory | 200,000 nodes, by extrapolation |
|---|---|---|---|---|
| `storm-release` | 20,000, in 832 million events | 65 min | 8.8 GB | Over 11 core-hours, and 62 GB |
| `storm-reorg` | 20,000 | 20 min | 8.4 GB | 3.3 core-hours, and 80 GB |
| `all-wake` | 16,000 | 12 min | 5.1 GB | 2.5 core-hours, and 56 GB |
| `liars` | 20,000 | 4.4 min | 3.5 GB | 0.7 core-hours, and about 30 GB |

We had six cores of a crowded machine for 100 minutes, so none ran at full size. A profile of `storm-release` had no function over 5%, and the download scheduler was its largest part.

## A full night is bound by its bytes

`full-night` at 200 nodes took 37.6, 38.4 and 111 s, against a target of 10, 26 and 75 s. A node receives 139 MB, which takes the three lines 11, 37 and 111 s.
Cable's median is 13 s. Its p99 is the one node without UDP: a TCP flow carries about 1.8 Mbit/s at that loss, and the fleet has only 20 dialable relays.

Of the 139 MB, runs are 85 MB, bundles 39 MB, and 15 MB are never used. Names gain nothing, since full blocks replace a ledger of 50,000 entries within a run.

| `full-night`, 200 nodes, mean MB | Runs | Bundles | Unused | Cable's median | Slowest on cable, DSL and mobile |
|---|---|---|---|---|---|
| Before | 84.7 | 38.9 | 14.1 | 12.8 s | 37, 38, 109 s |
| [Interim runs](interim-runs.md) | 92.9 | 19.8 | 13.3 | 11.7 s | 31, 35, 97 s |
| **That, and fewer second copies** | 93.2 | 15.1 | 7.9 | 10.8 s | 23, 32, 95 s |

The runs alone take the three lines 7.5, 25 and 75 s, so the target leaves room for nothing else. Most of the bundles are the 22 blocks after the release. Their span has the token's genesis, and so has no run.

With 80 dialable relays and 250 blocks, cable without UDP took up to 16.7 s, where the median was 6.4 s. About half of that went on the bundles at the two ends, since each comes whole over one flow.
Four times the lookahead, with all 48 further hosts in use, gave 13.8 s. It was not kept, for its memory.
