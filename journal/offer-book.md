# The offer book

## The problem

Offers must reach any trader while their sellers are offline, with no server, on a network where most nodes never trade and
anyone may flood. Wallets check every swap themselves, so the book has only to be useful, never to be trusted.

## What makes a listing scarce

Each listing stands on one ledger entry, since that is the only thing a lite node can check without asking anyone. Base
coin can't be checked, so a bid must stand on tokens too, and a buyer who has none can take but not bid.

When the book is full, something must go. Dropping the worst price was rejected on paper: lots of one token at a fine
price cost nothing to list and are not worth a fee to take. Dropping the oldest lets a flooder cycle the whole book. The book
drops the fewest tokens for each slot, so a flood needs more tokens than its victim has, 16,384 times over. Orders count
fees when they compare rows, for the same reason.

Expiry is by height, so no two clocks need agree. A standing offer's expiry is unsigned. Signing it would need the wallet
unlocked at each renewal, and would protect nothing: the offer's own signature never expires, and its owner is the one
who could gain from a stale listing.

A proof of a plain spend began as a message of its own. It would have raced the block that it refers to, and been lost to
any node a moment behind. As a third kind of listing that outranks the others, it spreads and is repaired like the rest.

## Who carries it

Relays that subscribe only on behalf of a trader were rejected on paper. With 8 links each, one trader's interest reaches
nearly every relay, and the cycles keep it alive. So relays and providers always carry the book, and leaves ask. The cost
to a relay that does not trade is in [earlier-figures.md](earlier-figures.md).

Listings are announced by id and fetched once. Pushing them whole was not built: at 16 relay peers it is 16 copies of
about 190 bytes (arithmetic), against 275 bytes measured for each offer.

The book is checked by looking up every entry at each block, which takes 5 to 10 ms for 10,000. Following each block's changes
would be cheaper, but would have to be right across missed blocks, rollbacks and reloads.

## What failed

The first version relied on one comparison every 20 s to repair everything. A test that loses every third note, while a
quarter of the relays withhold, left books at 50 to 117 of 150 listings after 200 s. It took four changes to pass, with the
test left as it was:

1. A request that timed out was forgotten. It is now repeated, after other peers have had their turn.
2. An unanswered comparison cost its whole 20 s. It is now sent up to three times, and the next peer is tried after 3 s.
   Moving on alone was not enough: a leaf with one honest peer lost the same note in every round.
3. A leaf reminded one carrier at a time of its own listings, so a seller with one honest peer in three waited minutes.
   Recent listings now go to all.
4. Ids beyond a peer's queue were dropped in silence. The test for 10,000 offers had passed by luck of timing.

News at first went to every peer each 100 ms. With 500 traders that is some 30 announcements a second for each leaf, and the
600 nodes of `market` kept 6 to 15 cores busy. Carriers now hear at most every 400 ms and leaves every second.
The gain was not measured apart: the machine was saturated before and after.

A row that could not be reached was at first hidden for two blocks whatever happened. That also hid a maker who had merely
restarted, so a new sheet now forgives two failures.

## A busy market's news

With 240 traders at work, [20,000 real nodes](scale.md#the-home-world-on-a-bad-day) saturated machines that followed blocks without traders. On one machine with 40 traders, a relay
that did not trade took 2 to 3% of a core, and a leaf under 0.6%. The profile was flat, and signatures were about 1% of it. So the cost is the number of notes:
each relay told each of its 16 carriers every 400 ms, and heard each id from all of them.

Carriers now take turns. These figures are from the market's test swarm, with 300 relays that each dial 8, 40 ms each way, and 12.5 new listings a second:

| Announcements a second, to all carriers | All notes that a relay sends each second | A listing reaches half the relays | And 99% |
|---|---|---|---|
| No limit | 59 | 0.64 s | 1.04 s |
| 10 | 23 | 0.96 s | 1.44 s |
| **5** | **14** | **1.12 s** | **2.16 s** |
| 2.5 | 8 | 1.76 s | 3.12 s |

Five keeps most of the saving for half a second at the median. That delay grows with the logarithm of the swarm, so by arithmetic it is about one second for the whole fleet.
A quiet market stays within the burst, and is as quick as before. Leaving out the ids that a peer has announced itself was not built: in a busy market nearly every note still holds some.
