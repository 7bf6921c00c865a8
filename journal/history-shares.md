# Keeping all of history in the fleet

## The problem

Relays kept the last 2 GB of bundles, which is 16 days. When 2% of 20,000 nodes returned after three weeks, they all waited on 14 providers for the first five days, and p99 was
1,532 s (modelled). That grows with the fleet and with the absence. [The manual](../docs/spec/history.md) describes what was built.

## Which spans a relay keeps

The first three rows are arithmetic, for 1.5 GB of runs and two years of mean blocks.

| Option | Outcome |
|---|---|
| Stripes: every relay keeps one span in *n* | One set of connections would serve a whole catch-up, but it would have to cover all *n* stripes. For the oldest history *n* is over 100 |
| A recent window, and a uniform share of the rest | Without proofs, 0.8% of relays have a block of three weeks ago. The 2% who return then ask each holder for 2.5 MB/s, which is its whole uplink. Among 2,000 nodes, fewer than two dialable relays have each era |
| **Rank each era by its age times a draw from the key** | One rule gives the window and the share. 10% have three weeks ago without proofs, and 30% with them. The oldest era is with 0.3% and 0.9% |

A test plays the rule for 3,000 relays and two years, and every span has at least 10 copies with proofs, and at least one without. The full fleet has 20,000 dialable relays.

An era of 64 runs keeps its holders busy for 5 s on cable, and finding them takes four round trips. Shorter eras would spread a small fleet's load better, and cost more dials.

**A wrong guess.** I expected that a relay would never want back what it had dropped, since ranks only worsen with age. But they worsen at different rates, and cross. A test that follows the chain
caught a relay fetching an era again. So old runs are now fetched only while the log has room.

## Finding holders

| Option | Outcome |
|---|---|
| Shares that anyone can compute from a relay's key | They say nothing of what a new relay has fetched so far, and keys cost nothing to grind. Relays say what they have |
| A distributed hash table | Liars who place themselves around a key can hide an era, and it would be a second overlay to keep up. Not built |
| Asking one's own relays about their neighbours | That sees about 100 dialable relays, which is enough for three weeks and not for a year. Not built |
| **Asking providers, which already list the dialable relays** | One honest provider is enough, as everywhere else. A lookup is one short visit for each 50 MB or more |

A provider draws up to 4,096 listings at random, by address, and names those that claim the span. An index by era would be quicker, but a relay that claims every era could then fill it.
Liars can still outnumber the honest holders of one old era. That costs dials and hedged requests, and then the providers supply it.

## What kept providers busy

Each of these was found by counting the bytes of history that providers sent in the model.

| Cause | Change |
|---|---|
| Providers learned what a relay held only every half hour. So they supplied 2.1 GB of the 2.7 GB with which 200 new relays filled their shares | A relay says what it has whenever it looks for holders |
| A provider that helped with one scarce era was asked for the following ones too | It is asked for nothing above that era |
| A node that happened to be a provider's member took much of its history from it | Providers are left out while four relays have the era, unless those have failed the node |
| Every node that was far behind asked a provider for recent blocks as well as for addresses | It does so only while fewer than four of its relays have caught up |
| A node that was over 6,000 blocks behind had a target that no provider had signed. It took itself for stuck, and called on providers | An unsigned target is no alarm while the ledger is far below it on the same branch |

## A line of 0.3 Mbit/s

The test for that last row first used such a line, and the node never caught up. It hedged each 160 KB batch of headers with three more peers every 0.4 s, asking 18 for one of them, and threw away
every reply that took over 5 s. Now it asks one more peer only after a time-out while it has a batch in hand, and keeps a late batch that extends its target. At that speed it still gets two or three copies.

## Results

All are modelled, one run each with seed 1, by `kestrel lab model scenarios/NAME.toml --nodes 2000 --proofs true|false`. Waits are p99, in seconds.
All but `home-weeks-away` with proofs predate the fixes for the false alarm and the headers. None of these scenarios was timed with real processes.

| Scenario | Proofs | Fibre | Cable | DSL | Mobile | KB a block | Notes |
|---|---|---|---|---|---|---|---|
| `home-weekend` | yes | 5.7 | 11.1 | 30.5 | 86.8 | 28.5 | Met. Providers sent 82 MB of 20.2 GB |
| | no | 22.6 | 132 | 147 | 273 | 96.8 | An earlier build. Cable's p50 is 31, and its tail is nodes without UDP |
| `home-weeks-away` | yes | 32.5 | 77.4 | 250 | 677 | 28.6 | Met, with `history_mb = 750` so that relays must share. Providers sent 116 MB of 32.8 GB, and 12.6 GB before the fixes |
| | no | 92 | 594 | 776 | gave up | 90.6 | Plain bundles, before runs and shares. Not played since |
| `home-release-storm` | yes | 26.6 | 35.3 | 34.6 | 55.6 | 29.2 | Met |
| | no | 83 | 108 | 108 | 155 | | An earlier build. Missed on all but fibre, for want of uplinks |

- **The fleet's size.** With 2% away for 9,600 small blocks, p50 was 11.5 s among both 1,000 and 6,000 nodes, and p99 was 87 and 92 s.
- **Providers' traffic.** In those runs it was 194 and 969 MB. Without the false alarm it is 19 MB of 1.9 GB, and 55 MB of 11.5 GB. That grows more slowly than the fleet, but is not yet flat.
- **New blocks,** while 500 relays fill their shares: p99 went from 0.64 to 0.70 s for a mean block, and from 1.24 to 1.30 s for a full one. The medians did not move.
- **A catch-up that is killed three times** fetches 6% more without proofs, and 12% more with them. That is what was on its way.

## What comes next

- Play the three scenarios again without proofs, with real processes, and in fleets above 6,000.
- A network needs one provider with an archive to seed its old history.
