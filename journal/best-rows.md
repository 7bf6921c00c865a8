# The best rows first

## The problem

A first look fetched the whole book, 2.1 MB for 10,000 offers, after the catch-up. An order waited up to 3 s for that. Reading the code showed two worse things. One peer's empty
answer made the book `complete`, and a relay called its book complete before it had heard from anyone. A peer that became a relay on a standing connection was also never treated as one.

## Asking for the best

Four carriers each give their best 64 listings of each side, with the rate at which they stopped. That takes one round trip and under 50 KB. The node keeps all that are good, and takes
the book as known up to the third furthest of those rates. So two liars can't hide a row, and one can't delay the answer.

| Option | Why not |
|---|---|
| Ids first, and each listing from one peer | A quarter of the bytes, but a second round trip, and a peer that withholds costs 3 s |
| Three of three answers | With a tenth of the relays silent, 27% of looks would wait (arithmetic) |
| Ask only when the catch-up is nearly over | A service sees only the last verified block, which stands still until the end. The node asks as it finds itself behind, and again at the end if that was over 10 s ago |

Whole books are compared only once the node is synced, so the 2.1 MB no longer share the line with a catch-up.

## The best rows are taken

That was not enough for a busy market. A taken offer stays listed until the next block, so at 3,000 swaps a block the best 1,500 rows are gone on average. An order found that out one row
and one round trip at a time, and gave up after 24.

| Option | Verdict |
|---|---|
| Spread "taken" through the book | Rejected on paper. A relay can't check a buyer's coins, so anyone could hide any offer |
| Ask the providers about many rows at once | Rejected on paper. It needs the whole book first, and 1,500 calls to each full node |
| Providers name the best offers that they have not seen taken | Kept. Every swap goes to every provider, and the call opens the connections that the swap needs. It adds one round trip |

It takes most of the answers to pass a row over, and an order that is left with none disregards them. So lying providers can't stop a purchase, and a minority can't steer one. A majority can steer
it to a worse row within its limit. One shortlist for a whole order let 32 of 8,000 modelled purchases run out of tries, since it aged with each. With one for each choice, none of 4,560 did.

## What a purchase adds to a wake

Modelled, with `home-trade` and `home-wake` at 2,000 nodes, seed 1 and `--proofs on`. The p99s are of 18 to 100 waits each, and 4 of the 200 purchases lost a race.

| Line | `home-wake` | `ready` in `home-trade` | Purchase in a mempool | Target |
|---|---|---|---|---|
| Cable | 2.8 s | 2.5 s | 3.2 s | 3.5 s |
| DSL | 5.5 s | 5.8 s | 6.2 s | 8 s |
| Mobile | 13.8 s | 13.9 s | 14.4 s | 20 s |

With 80 real nodes and plain bundles, seeds 1 and 2, the slowest purchase of each line came 0.2 to 0.3 s after its slowest `ready` on cable and DSL, and 0.5 s after it on mobile. That is of 8 purchases
a run. With seed 1, the nodes of `home-trade` received 49.7 MB on average and those of `home-wake` 49.2 MB. The one mobile node took 42.3 s to be ready in the first and 38.5 s in the
second, because it received 49.5 MB and 44.6 MB. Other nodes differ by as much in both directions.

## An hour of full blocks

`trading-hour` has 63 modelled traders a second buy from the best rows. [The model's page](../docs/lab/model.md#the-market) says what it plays and what stands in. Purchases go to the providers, so their load
follows the rate of purchases and hardly the size of the fleet.

With 8,000 nodes, 4,560 purchases in 72 s put 3,023 swaps in the one block of that time. The p99 from an order to the mempool was 0.82 s. The busiest provider sent 3.7 Mbit/s on average and 31 Mbit in its
busiest second, of a line of 100, and 11 copies of the block. 1,097 purchases lost a race, and none failed otherwise.

With 200,000 nodes, on a build from before the maker's changes, the hour's 57 blocks held 2,949 to 3,178 swaps each, and every promise held. The p99 was 0.82 s from an order to the mempool, and 1.89 s for a block.
The busiest provider sent 4.2 Mbit/s on average and 44 Mbit in its busiest second, and 16.3 copies. **51,408 of 228,000 purchases lost a race**, and those are outside the p99.

[Lost races](lost-races.md) has since cured that, and hides taken offers from the book that a trader reads.
