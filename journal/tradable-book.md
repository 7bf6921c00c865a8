# A book that shows what can be traded

Models that used the market as traders found four ways in which the book or a preview misled them. The times below are from the market's tests, on a simulated clock.

## Shared stock

Each quote was listed for all that the wallet had. Three quotes on 10,045 KST showed 30,000.

| Option | Why not |
|---|---|
| Refuse a quote that the free stock can't cover beside the others | A payment or a fill shrinks the stock later, so the book would still be wrong |
| State the stock in the sheet, and let readers divide it | Every reader of rows would need the rule: the book, orders, best rows and shortlists |
| **The maker divides it, best price first** | Chosen. It needs no new field, and takers come in that order anyway |

Its cost is that a better quote with a large least part can keep a smaller taker from a worse one. The history tells the maker that the worse one is paused. A lying maker can still list what it lacks.

## Sleeping makers

A silent maker costs 6 s, so three used up an order's 15 s, and a preview promised their prices. Calling several at once [had been rejected](bugs/sleeping-makers-use-up-first-order.md), because the taker's own outage would hide them all.
That objection is only to remembering the silence. An order now pings the next 12 makers once one has been silent for 1 s, and forgets the result when it ends. It gets past three sleepers in 7 s.

An order whose maker answers sends no ping. A preview pings each maker that it uses, which costs it one round trip for each, and 6 s while the best one sleeps.
A shorter wait for previews was rejected: it would shut out a slow maker that the order could trade with. [A later design](makers.md#sleeping-makers) shortens it only where another row will do.

## Holding an order to its preview

The rule was that every running total must be as good as the preview's for as many tokens. The first guess was to trim the next swap until that held. No amount does: once 5 cheap tokens are gone, every dearer token comes 5 too early.

Each previewed swap is now an allowance for its rate or a better one. That alone would buy a dear rest of 10 tokens when the cheap lot of 190 had gone.
So the old rule still holds for the first swap, when a new preview is free, and for the one that completes the order. An order that ends short may have a worse average price than its preview, though none of its swaps is worse.

## Crossing

| Option | Why not |
|---|---|
| Only warn | `--yes` and programs read no warning, and an offer's signature can't be taken back for free |
| Trade at once and list the rest, as exchanges do | A request for a free quote would sign swaps and pay fees |
| Refuse every crossing | A bid for a crumb, which costs nothing, would block all sellers |
| **Refuse if the loss is more than one swap's fee** | Chosen. Below that, trading at once gains nothing, and neither does taking both sides |

A large false bid can still make sellers add `--allow-crossing`, and the refusal names that option. A price that moves away from takers is never refused, or the worse old one would stand.
A node that has not heard the book within 3 s goes by the rows that it has, as an order does, since silent peers could otherwise stop all listings. A leaf that lists now follows the book for 15 minutes; those bytes were not measured.
