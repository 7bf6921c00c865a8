# The market's logic in turns

## The problem

Orders, a maker's answers, listings and cancellations were async tasks in `crates/node`, around the wallet's lock. Only real processes could run them, so the
trading checks had seen a few dozen runs, and none with a dishonest trader. The other promises get thousands of seeds a minute.

## The design

`Trading` is polled in *turns*. The driver holds the wallet for a turn, saves it, and only then gets the turn's outputs. A failed save ends every order with what
the last saved turn had done. So the rule that no signature leaves before it is on disk stands in one place, `commit`.

Every part is polled in every turn. A part that finds a deadline not yet reached, or a call not yet answered, thereby asks for the next turn. No part sets or cancels
a timer. Two other designs were rejected on paper:

| Option | Why not |
|---|---|
| Keep the async functions, and give the model an executor | The wallet would be borrowed across awaits, and each await would still need its own save |
| A table of named timers, as in `Machine` | There are few parts, and polling all of them costs less than one signature. A forgotten timer is a stalled swap |

Noise moved too. `snow` takes its randomness from a resolver, which now draws from the seed that the node gives `Trading`.

## From a call to a mempool, for part of a live quote

The p99 was 2.6 to 3.3 s with 600 real nodes. Three waits made it up: 1 s for each bad host that a taker tried, up to 2.2 s for a maker that said to wait, and a
handshake with the providers on each side. The figures are modelled, from `market` at 150 nodes with seed 1, which gives about 120 such swaps.

| Change | p50 | p99 |
|---|---|---|
| The same sealed request goes by all hosts at once, and the maker reads it once | 0.84 s | 1.51 s |
| And firms that a block's difference does not delay ([live-swaps.md](live-swaps.md)), and both sides connect to the providers while the share travels | 0.53 s | 0.72 s |

The model could not run the old code, and the two changes in the last row were not measured apart. By arithmetic the early connections give 0.32 s, which is all of the gain at p50.

With real processes, on one 8-core machine, **the p99 for a live quote still misses its 1 s.**

| `market` | Seed | Taking an offer: p50, p99 | Part of a live quote: p50, p99 | Copies | Busiest second's CPU |
|---|---|---|---|---|---|
| 100 nodes | 1 | 0.22, 0.28 s | 0.48, 1.81 s | 15.4 | 88% |
| | 2 | 0.22, 0.33 s | 0.48, 1.33 s | 15.5 | 91% |
| 150 nodes | 1201 | 0.23, 0.55 s | 0.58, 4.06 s | 16.0 | 99% |
| | 1202 | 0.23, 0.44 s | 0.54, 1.10 s | 15.4 | 89% |
| | 1203 | 0.23, 0.59 s | 0.52, 1.08 s | 15.0 | 98% |
| 400 nodes, of which 60 trade | 1201 | 0.23, 0.76 s | 0.62, 1.70 s | 16.0 | 100% |

Each p99 is the slowest or second slowest of about 100 swaps. The slowest ones of seeds 1 and 1201 began within 0.2 s of a deep reorganisation. A maker can't sign while it changes
branch, and on that machine every node replays the branch at once. The others were not traced.

A take's p99 of 3.3 s, seen once before, did not come back in these runs, and its cause is not known. Nor did the 73 to 102 copies, which were measured with 600 nodes on an older
commit; nothing here was aimed at them. The one run over 20 had 300 nodes on a saturated machine. There two providers that cut their blocks short sent 27 and 21 copies, and no other sent more than 16.

## What the random faults cover

The family `market` ran 3,000 fresh seeds with no failure. It is not blind: with the planted faults `trading-unsaved-cancellation`, `-withdrawal` and `-quote`, 35, 21 and 1 of
its first 100 seeds fail. At first 26 of 60 seeds failed only because no swap was confirmed among the faults. The rule that an audit must have swaps stayed, and each seed now
begins with one swap that no fork reaches.

Its cheats use the product's own wallet, and break their word by silence, delay and double spends. Forged shares and proposals are in the wallet's tests.
