# One search of tables, in place of a lane for each provider

## The problem

Release 0.6.0 searched with each of the 14 providers apart. A night cost every one of them a lookup, so more providers added no capacity. A provider that did not answer needed a helper, a helper that could not open its
commitment needed a hearing, and a hearing that failed needed whole blocks. Ten open bugs came from those waits. [The index is now tables under one signed root](index-tables.md), and this entry is about the wallet's side.
[The manual](../docs/spec/search.md) has the rules.

## What a provider's word is worth

Each provider has a *cursor*, which says one thing: if this provider is honest, the wallet has everything up to that height. It moves past a table that the provider has signed, once the wallet has asked that table about all that it
watches, and has as many distinct transactions as each hit counts. `whole.rs` turns the cursors into the height of the total.

**The wallet judges no dispute.** The plan was to use only tables on which all roots agree, and to bisect the rest. But a table can only add hits, and every hit is proved, so it is as safe to search every table that differs.

| A liar's root | With disputes in the wallet | Searching it too |
|---|---|---|
| Hides a payment, and opens | A bisection and one block | Its tables, once. It holds nothing |
| Invents a hit | The same | One block, which convicts it |
| Does not open | The bisection waits for it | The search waits for it |

So disputes would have ended no wait that the search does not. Only monitors need them, to report a false root. What the search pays is a liar's tables, and an allowance of 24 MB and then 8 KB/s bounds those.

**The cursors stay.** The plan was to keep no position for each provider. That lost two things. A provider's word on older blocks must outlive the root that gave it, through restarts and while its next root is on the way, or every
wake would take the total back. And `unheard_providers` must be true before any root has come. Keeping them also leaves the wallet's file as it was, so no release needs a migration: each provider goes on from its saved height.

**Searched links make a return free.** With cursors alone, a provider that returned after a month would send every wallet over that month again. It is not enough that it signs the same root as the others now, since they may have lied
earlier. So the wallet saves the links that it has searched, folds children into their parent, and saves each change as a new end of that list. A provider with the same peaks then vouches with one request for them, and no search.

An entry never passes down the tree. Liars can put a false merged table above true children, so a stuck provider's single blocks say nothing of the table that the wallet searched. Its own tables are searched instead.

| Option for that memory | Why not |
|---|---|
| One saved root | A fork of one block voids it. An older root can't be derived from it where a merged table was searched |
| The whole list with each position | 2 KB for each write |
| The list, saved less often | Each restart would leave a hole, above which nothing folds |

## What each host learns

The figures are for 20 coins and a night of 576 of the lab's blocks. The last row is measured. The others are calculated from a table of 11.7 KB, with three quarters of its bytes in its spends.

| How a night is searched | Bytes | A relay learns | Providers learn |
|---|---|---|---|
| Every block's table from relays | 6.7 MB | How long the wallet was away | Its hits' transactions |
| Sketches, and 8 bits of each coin to a relay | 1.0 MB | 20 of 256 buckets. They name the wallet again, and five coins that the chain links fit by chance twice in a million | The same |
| The same with 4 bits | 4.2 MB | 12 of 16 buckets, which still halves the suspects with every two coins | The same |
| **Sketches, and 16 or 19 bits to one provider** | 0.62 MB, of which 0.04 from the provider | How long it was away | One of them learns those bits, and the transactions |

Decoys don't help a relay's user. Fresh ones fall away when two nights are compared, and fixed ones name the wallet as well as its coins do. Anyone can run a relay, while providers are 14 named hosts that already see each of the wallet's
payments. So only providers get any bits, and 0.6.0's 24 to 30 bits of every key to all 14 become fewer bits of the coins to one. A wallet that follows the chain takes whole tables however many blocks come, since after a deep fork the whole
fleet needs the same.

The price is that a night still calls a provider, for about 40 KB. And a provider that fails makes the wallet ask the next, so a liar can widen the circle as far as 0.6.0's.

## Short gaps

A dead provider looks like a slow honest one among liars, so its 45 s can't be shortened. A block needs nobody's word, though, and relays pass it on. In the wallet's tests a new outage now holds a total for 2 s after a block, and 3 s after a nap.
[An earlier attempt](bugs/hidden-deposit-total-has-no-caveat.md#what-failed) had providers serve those blocks, for as long as the outage lasted.

At first no gap of over 16 blocks was read whole, and monitors ended those waits. That let liars hide a payment, and [another entry](monitors-root.md) has the cure.

## What failed

- A failed call first put a provider last. One that turned away one call in 50 then lost every errand to one that took 2.9 s for each. A failure now only doubles its delay, and a false answer puts it last.
- An errand waited for its best provider to have room, even when all of that one's calls hung. A restore beside one slow provider missed its 25 s.
- A stuck provider's 45 s started anew when the awaited question was a newer one. Sixteen proofs that were wanted at the same instant counted as one, so it lost its say while it kept answering, and the total was wrong. The ported test of that harm caught it.
- The wallet forgot all searched links whenever it came to watch more keys, as it had forgotten filters. The next provider to return cost a whole search.
- The wait before a short gap ran from when the provider first trailed, so the last 16 blocks of every slow search were read whole.
- A false table with a hit in every block had 16 blocks fetched before the first convicted it. Only the oldest hit now gets one.
- Asking a second provider only after 3 s cost one wallet in 14 that time, beside a provider that ignores it. It is now a second. The slowest nap of a modelled day stayed at 5.2 s all the same, since that node waited for its first relay.
- After a fork the search asked for the new tables only once the ledger had changed branch. Fetching them beside it took the modelled p99 from 2.6 s to 1.4.

A second reader, a model, then found three more.

- A provider that monitors had reported lost its say on a new block after 5 s, though the wallet could have read that block. Their word now counts only once that provider's own roots trail by over 16 blocks.
- Thirteen liars that also signed a stuck provider's root, and sat on the proofs, used up its 45 s before it was asked. It is now asked itself for whatever is overdue.
- A liar could put a true table under a false node of its own, which no monitor can fault, and be the only one asked for it. The others are now asked too.
