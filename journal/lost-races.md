# Lost races

## The problem

An order ended as soon as it had signed. Buyers drew among the offers within 0.1% of the best, and a shortlist had only 32. In the model, 943 of the 2,000 purchases of `price-crash` ended with nothing, and 4,169 of
the 5,000 of `price-crash-hard`. There the shortlists, of about 6 KB each, also filled the providers' lines: 103 Mbit in the busiest second.

A buyer's knowledge is at least a round trip old when its swap arrives, so at 1,250 orders a second over 100 rivals are unseen. Buyers must therefore spread over hundreds of rows. That costs little,
because the crowd takes the rows in between a moment later. A provider's line has 10 KB for each order, of which a greeting takes up to 2.4 KB, so no shortlist can hold those rows.

## Signing again

The loser's next swap spends all of the wallet's inputs of the last, and is a new version of the same item. That was the plan, and it was not enough in five ways.

- **Versions differ in size.** An order for 100 loses a lot of 100, gets one of 60, and buys 40 more with another coin. A fork that mines the first version makes that 140. Counting the largest version would leave the order short.
  So after a loss, every later swap spends the change of the one before, with or without a key.
- **One provider's "accepted" was a verdict** if it came first, so one quick liar could have ended every loser's order. An acceptance now needs most providers or 1 s, as a refusal did.
- **A refusal made the wallet send all earlier versions again.** That is right for a higher fee. For lost races it is quadratic.
- **A refused swap frees its coins,** so a payment may take them before the order signs again. The order then stops. It also stops if providers say that they are spent, since another copy may have carried out its key.
- **A block may end the item first.** Clients have then been told `conflicted`, so the next swap gets a new item, with the same coins.

## Avoiding each other

Each row is one modelled run of 2,000 buyers at 1,250 a second in the home world, with seed 1. All of them sign again after a loss.

| Design | Failed | p50, p99 | Swaps replaced | Price over a queue's | Busiest second |
|---|---|---|---|---|---|
| The old shortlist and draw | 122 | 14.3 s, never | 13,496 | 0.000% | 100 Mbit |
| Providers draw by the buyer's seed, and the reach doubles with each loss | 0 | 0.89, 2.48 s | 2,569 | 0.029% | 68 Mbit |
| And the reach grows with the crowd | 0 | 0.41, 1.55 s | 1,078 | 0.173% | 57 Mbit |
| The third, but the buyer checks one drawn offer instead of four | 0 | 0.50, 1.76 s | 733 | 0.223% | 58 Mbit |
| The third, but the buyer takes the cheapest of the four | 0 | 0.60, 1.73 s | 2,008 | 0.068% | 59 Mbit |
| The third, but the buyer signs with no check | 0 | 0.24, 0.81 s | 762 | 0.158% | 44 Mbit |
| **The third, and the provider makes the check before it answers** | 0 | 0.25, 0.84 s | 811 | 0.158% | 47 Mbit |

[The switches](attempts/draw-designs.patch) for the first six apply to 9cc33c25. The last was measured on a later commit.

Signing with no check was the quickest, but a node would then sign for void offers, and on the word of no current provider. Moving the check into the shortlist gains the same round trip and keeps both rules.
If the full node takes over 100 ms, the shortlist goes without it and the buyer asks as before.

The seed is what lets a buyer go by a majority. Providers' books differ by the last moment's swaps, but the few offers with the lowest hashes are mostly the same in all of them.

| Rejected on paper | Why |
|---|---|
| The buyer asks for the rows from a random rank on | Ranks shift by 60 in 50 ms, so no two providers would name the same rows |
| Each provider deals out its own share of the rows, and holds each for a moment | One provider would choose a buyer's price, free calls could hold the best rows, and a stopped provider's share would go unsold |
| The crowd is the number of callers | Calls are free, so anyone could widen everyone's reach. Taking an offer costs a fee |

The reach is bounded in rows as well as in price. Otherwise a few void offers, each of which counts as a loss, would send a lone buyer far down a thin book.

## Results

These are single modelled runs, in which every purchase bought. With four providers down, two hang and two are stopped. The good day's runs are from before the check moved into the shortlist.

| Scenario | Nodes | Good day: p99, price over a queue's, busiest second | Four down, with a fresh seed |
|---|---|---|---|
| `trading-hour`, for 36 s | 4,000 | 0.74 s, 0.011%, 26 Mbit | 0.58 s, 0.014%, 24 Mbit |
| `price-crash` | 2,500 | 0.67 s, 0.078%, 29 Mbit | 0.63 s, 0.064%, 29 Mbit |
| `price-crash-hard` | 5,000 | 1.42 s, 0.055%, 59 Mbit | 1.43 s, 0.080%, 48 Mbit |

The model's providers share one mempool, its lots are all of one size, and its buyers take no preview. A preview costs a provider a second shortlist. Whether a real full node keeps up with 1,250 orders a second was not measured.

Beside `litecoind`, with one provider, 100 real nodes ordered at the same moment from 130 offers that were 0.05% apart. All 100 bought, each in one item, for 0.43% more than a queue. The slowest reply took 5.2 s on a saturated machine.

## Bad days

An order never waited for the slow provider. The model's buyer did: it ordered only once its base-coin total was whole, though the node signs before that. It now orders as soon as the wallet would sign, so most of this gain is in the measurement.
With 500 nodes, the slowest of 60 purchases took 0.60 s in `day-good` and `day-slow6`, 0.59 s in `day-dissent`, 0.61 s in `day-flap` and 0.98 s in `day-mix`. Before the check moved into the shortlist, the first two were 0.69 and 1.09 s.

## Taken rows in the book

Asking about the outputs of one page would take 30 rounds to get past 1,500 taken rows. So a provider names all its taken offers at 4 bytes each. In a busy market every open book would then call every provider every 3 s,
which no line could carry. A provider therefore gives these answers 4 Mbit/s, and a node that it turns away waits for the next block. By arithmetic that keeps about 8,000 books current while nothing is taken,
and under 200 when 1,500 rows are. Signed lists that relays pass on would scale, and were not built.

## The tail of live swaps

The p99 of `market` is its third slowest swap, and varied too much to compare. Timing each stage showed that the slowest began at a reorganisation. So the comparison used 80 traders, five lying providers, a fork every 7 s, and seeds 1 to 3.

| Code | p99 |
|---|---|
| a42652a4 | 1.00, 1.02, 1.14 s |
| Before these two changes | 3.68, 4.19, 3.25 s |
| A provider that only seemed behind is [asked again](bugs/reorganisation-stalls-live-swap.md) | 1.90, 1.54, 3.25 s |
| And a taker keeps its share while its node changes branch | 0.96, 0.96, 1.11 s |

The first guess for what remained after the first change was that 1.5 s was too short a wait for statements. Twice that changed nothing. The cause was new: an order now [outlasts a reorganisation](bugs/reorganisation-ends-order.md),
and began again with a new request, which waited 2.5 s behind the share that it had dropped.

## A review

A model that wrote none of this found that [a tie could be dropped](bugs/untied-swap-overfills-order.md) and that [one liar could keep an order signing](bugs/liar-keeps-order-signing.md).
It also kept [a second order](bugs/second-order-takes-losers-coins.md) from a loser's coins. Holding them outright would have refused that order in a wallet with one coin, so it waits for the change instead.

It then switched off 14 of the first design's guards, one at a time, under the tests of losers, shortlists and listings. Those noticed 8. New tests cover a replacement's fee, a refusal for a low fee, the question about
the order's own coins, and a loser that is mined. The check for a cancellation is hidden by the check for a later spender, and no test reaches 64 losses.

The audit's traders met at one standing offer only by chance, so its run `races` now makes them.

## Left open

- An order does not go on if it is [outbid after its reply](bugs/outbid-order-stops.md) or if [the node restarts](bugs/restart-ends-order.md).
- A provider that falsely says that it is busy keeps a node from asking for taken rows until the next block. The book then shows too many rows, and orders don't go by it.

## Smaller rules

- Until the loser has signed again, the wallet's other market orders wait, and everything else spends the lost swap's coins last. If one of those is spent, the order stops, since its next swap could no longer conflict with the lost one.
- If a block has already ended the lost swap, its item stays `conflicted`, and the new swap gets another.
- An order draws only among lots of the same size as the best, since another size could leave a rest that no lot fits. It drops that rule if the reach is wider than 0.1% and the best lot would leave a rest too.
- An order that comes within 1.5 s of its preview goes by the preview's shortlists, and so signs at once.
