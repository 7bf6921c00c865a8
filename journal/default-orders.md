# A default order succeeds

## The problem

The command and the page held an order to its preview's exact prices and fee. Beside a maker who moved by 0.01% a second, 11 of 20 purchases were refused after 3 s of reading.
The exact fee also refused the replacement of a swap that had lost a race. And eight small lots at the top of the book cut an order for 5,000 KST to 400.

## The tolerance

| Option | Verdict |
|---|---|
| The order widens whatever `agreed` it is given | A program's own bound would no longer be one |
| Only the suggested `limit` is wider, and clients drop `agreed` | A limit allows the worst row's rate for all tokens, so a preview with one dear lot would allow far more than 0.5% |
| **The preview widens its own `agreed`, `limit` and `max_fee`, and shows the sum as `bound`** | The order's rules are unchanged, and every client that passes those back gains |

The tolerance never passes a limit that the trader has named. The fee allows for one more live swap, which also covers a replacement. With a tolerance of 0, a preview is as in 0.6.0.

A taker still asks a maker for the price that it has last heard, and pays a round trip if that has moved. Asking at its bound would save that, but would tell the maker what it may charge.

## Finishing the amount

Choosing the cheapest mix of whole lots is a knapsack problem, and the book changes between swaps anyway. So an order looks ahead for each row, best first, and takes the first after which it gets furthest.

The first version looked ahead by taking the largest rows. That finishes whenever a quote can. But for 100 KST it passed over lots of 40, 30 and 30 for a dearer one of 100, since a lot of 50 spoiled each look.
It now also looks ahead by price, so an order that the best rows would finish takes them as before. It can still miss a mix that neither look finds.

Finishing can cost more for each token than stopping short would. The order's limit bounds that, and a preview shows it. A limit order does not look ahead, since it goes on.
If the known rows need more swaps than the order has, it waits for the rest of the book as it does for a better row.

## Measurements

In `lively-market`, two makers raise their prices by 0.01% each second, and new users read a preview for 3 s. These are single runs.

| Build | Purchases that got their whole amount | p50 and p99, from the order |
|---|---|---|
| 9f4f2aee, 30 real nodes | 0 of 130 | |
| With the tolerance, 30 real nodes, of which the makers did not yet shop | 120 of 120 | 0.96, 2.03 s |
| The same, with 200 modelled nodes | 130 of 130 | 0.81, 1.60 s |

Prices there only rise, so without a tolerance every purchase is refused. With eight small lots at the top of the book, an order for 5,000 KST got 400 before, and gets all of it in eight swaps.
