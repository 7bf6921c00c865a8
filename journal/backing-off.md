# What backs off

A change of price away from takers is never refused, because a refusal leaves the worse price standing. Four checks each had an idea of their own of such a change. The comparison with the book went by the rate alone, and let a top-up of 999 KST cross by 25%. The guard against far prices, a token's fees for a day and a ladder's need for sync knew of no such change at all.

`QuotePlan::listed` now splits each quote into the amount that was listed already at a price no worse for takers, and the rest. The rest is a new listing for every check. An order with no rest backs off, and none of those checks stops it.

| Option | Why not |
|---|---|
| Use the rule for a locked wallet, that no term may be more generous | A ladder always renews its end, so no ladder would ever back off |
| Treat the whole quote as new if its amount grows | A ladder that refills one token would be refused for a crossing that is nearly all old |
| Count every unchanged price as backing off | A program could renew a crossing quote, or one past its token's fees, for ever. So a renewal passes only beside a price that moves away |

A locked wallet keeps the stricter rule, since a later end is new authority to sign. A token's bounds on prices hold for every change.

The cost is that a ladder which refills as it moves away now waits for a provider and the book, as a new listing does.
