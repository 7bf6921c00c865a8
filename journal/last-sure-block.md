# The last sure block

## The problem

The balance, the feed, the metrics, the history and the exports each decided what was whole. All passed a provider after 45 s of silence, and only the balance said so. One liar beside two dead providers could cut every figure.
The opposite fault had the same root. A total was owed, so a provider without a root made every wallet read the chain whole.

## The decision

`crates/search/src/progress/sure.rs` and `Search::coverage` give the heights, and every reply reads them.

| Height | Waits for | Goes into |
|---|---|---|
| Sure | Every provider that is heard or expected, and most of those that are not proved to lie. The monitors' root or a whole block stands in for any | `total`, `final_to`, metrics, exports, the history's amounts and its claim to be complete |
| Found | Those that are heard or expected, but for a minute at most over a long gap | `found`, `spendable`, `pending` |
| Seen | Most of those that answer | Signing |

The sure height is worked out from the saved cursors, and needs no record of its own. Convictions and the monitors' root are not saved, so a start can lower it for a while, and never raise it.

This is the first of two steps. In the second, no lapse counts: `quorum` gives the whole roster, and the monitors' root travels with the statements so that a dead provider holds no total. That step must also decide about pruned providers, whose skipped blocks count as vouched today.

## Options

| Option | Result |
|---|---|
| A warning in every reply | Not tried. Programs ignore it, and one dead provider would set it for ever |
| No lapse counts, at once | Not built. Without a change of the wire, every wallet would call the monitors at each block of any outage |
| `found` waits for a rootless provider as the total does | A provider that joins would take `spendable` back to the wallet's first block, for as long as it liked |
| `found` at the seen height | `spendable` could exceed all that the wallet ever had while a slow honest provider is heard, which it can't today |
| Monitors' "unproved" ends a provider's say, as before | [Liars hid a deposit](bugs/reindexing-provider-lets-liars-hide.md) beside an honest provider that was heard |
| Every inferred zero needs all providers | A restore beside one dead provider would lose the amount of each transfer whose remainder it can't bound. Only addresses that the wallet gives out need it now, since only those are credited |

## The feed

A row's amount can change with no move, when the search finds a sweep or a provider comes back.

| Option | Result |
|---|---|
| No row is `final` without an amount | Some deposits that were spent before a restore can never be proved. `final_to` would stop below them for good, and a reader would lose credits that an earlier copy had proved |
| A digest of all amounts in the cursor | Each request would read the whole wallet |
| Save a move for each change | It needs a new record, and a pass over all inferred amounts at each block |
| The cursor names the first row with a null or inferred zero, and a number for the evidence | Chosen. A reader with no such row has the cursor of 0.7.0, and pays nothing |

So a row is `final` with null tokens only once the search has ended. It is sent again if the wallet learns more.
The property test passed at first, although `deposits open` after a replayed sweep [still lost a credit](bugs/opened-standby-proves-swept-deposit-empty.md). Its restores had always opened their addresses at once.

## What it costs

These were seen in the wallet's tests, on a simulated line. No fleet was measured.

| The day | Before | Now |
|---|---|---|
| Under half of the roster are dead | A total after 45 s | The same |
| Half or more are dead, with monitors or without | A total after 45 s, called unsure | `found` after 45 s. The total, the exports and the amounts of new plain deposits wait for them |
| One is heard and has no root for 500 blocks, with monitors | A total in 7 s | The same |
| The same without monitors | A total within 15 minutes, from every block read whole | `found` after a minute, and no block read. The total waits |
| One's root does not open, and the monitors have no root of their own | A total after 50 s | `found` then. The total waits |
