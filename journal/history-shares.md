# Keeping all of history in the fleet

## The problem

Relays kept the last 2 GB of bundles, which is 16 days. When 2% of 20,000 nodes returned after three weeks, they all waited on 14 providers for the first five days, and p99 was
1,532 s (modelled). That grows with the fleet and with the absence. [The manual](../docs/history.md) describes what was built.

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
