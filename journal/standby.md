# Who carries the book

## The problem

Seven nodes in ten are relays, and each fetched, checked and announced every listing. Ten quotes a second cost a relay that did not trade 420 ms a minute, against 27 ms for an idle minute.
With 10,000 offers its start took 1.1 s in place of 0.3. In a run of 10,000 real nodes, the book took 15 to 35% of the hosts.

Letting only dialable relays carry the book removes that. But a relay behind a router keeps only two dialable peers, and a trader needs three votes, so that two liars can't hide a row.

## Options

| Option | Result |
|---|---|
| Two carriers make a quorum | Rejected: it weakens the promise |
| A trader dials more carriers, or calls them as a visitor | Rejected on paper. Their places are scarce, a dial takes three round trips, and a visitor hears no news |
| Providers give the third vote | Rejected: it moves the load to them |
| A fixed share of the other relays carries the book too | By arithmetic a quarter must, which leaves a third of the cost |
| **Neighbours on standby fetch the book when they are asked** | Kept |

[The first design of the book](offer-book.md#who-carries-it) rejected the last option, since one trader's interest would reach every relay. It does not if a standby asks only its own carriers.

## What failed

The first version counted a standby's answer as a vote. We guessed that it would seldom share the trader's carriers. That was wrong: a trader's neighbours are introduced by its carriers, from among their members.
A second reader showed that one lying carrier could then make an empty book read as complete.

So a standby now names the paths that its answer came by, and three votes count only if their paths have no node in common. That is Dolev's rule for broadcast among liars. A node that lacks a quorum has its neighbours ask theirs.
It has a price: where fewer than three carriers answer anywhere near, every row still comes, but the book never reads as complete. No sound rule can do better, since those two could be the liars.

## Figures

Milliseconds of CPU for one node that does not trade, from `scripts/node-cost.py`. Each pair is one run of 90 or 110 real nodes, side by side on three busy cores, before the paths were added.

| | Release 0.6.0 | With standbys |
|---|---|---|
| A minute of 10 quotes a second: any node | 322 | 91 |
| The same: a relay behind a router; a dialable one | 419; 649 | 0; 754 |
| A mean block beside 20 makers | 63 | 31 |
| A mean block with 10,000 offers: any node; a dialable relay | 25.7; 30.4 | 13.3; 18.5 |
| A start with 10,000 offers, behind a router | 1,130 | 232 |
| Private memory there, MB | 14.3 | 9.7 |

The first row is 0.28 of the release's, where the aim was 0.15. All that is left is the dialable relays'. Those were 11, and served 20 makers who all follow the book, which is more than a large fleet's would.
Under a sixth of their time was the book's own work, and about a third went on passing each note through three threads. So a light turn now runs on the network's thread. That gain has not been measured.

A dialable relay's block gained 12 ms mostly because the ledger now names the entries that a block touched, and the book looks up only those.

In the market's test swarm, 700 relays with 40 ms each way had 30 takers, and 100 of the relays were dialable:

| Seconds until a taker has a new listing, p50 and p99 | All carry | With standbys |
|---|---|---|
| 1 listing a second | 1.12, 2.48 | 1.00, 1.92 |
| 8 a second | 1.44, 2.48 | 1.48, 2.48 |

The takers kept 26 neighbours at work. A first look takes two round trips in place of one.
