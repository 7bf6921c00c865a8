# The last sure block

## The problem

The balance, the feed, the metrics, the history and the exports each decided what was whole. All passed a provider after 45 s of silence, and only the balance said so. One liar beside two dead providers could cut every figure.
The opposite fault had the same root. A total was owed, so a provider without a root made every wallet read the chain whole.

## The decision

`crates/search/src/progress/sure.rs` and `Search::coverage` give the heights, and every reply reads them.

| Height | Waits for | Goes into |
|---|---|---|
| Sure | Every provider that is not proved to lie. The monitors' root or a whole block stands in for any | `total`, `final_to`, metrics, exports, the history's amounts and its claim to be complete |
| Found | Those that are heard or expected, but for a minute at most over a long gap | `found`, `spendable`, `pending` |
| Seen | Most of those that answer | Signing |

It was built in two steps. In the first, a lapse still counted once most of the roster had vouched, which needed no change of the wire. [That step](attempts/lapse-counts-beside-most.patch) is kept as a patch.
In the second no lapse counts, and the monitors' roots [travel with the statements](#the-second-step), so that a dead provider holds no total.

## Options

| Option | Result |
|---|---|
| A warning in every reply | Not tried. Programs ignore it, and one dead provider would set it for ever |
| No lapse counts, and wallets ask the monitors | Not built. Without a change of the wire, every wallet would call the monitors at each block of any outage |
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

## What the first step cost

These were seen in the wallet's tests, on a simulated line. No fleet was measured.

| The day | Before | Now |
|---|---|---|
| Under half of the roster are dead | A total after 45 s | The same |
| Half or more are dead, with monitors or without | A total after 45 s, called unsure | `found` after 45 s. The total, the exports and the amounts of new plain deposits wait for them |
| One is heard and has no root for 500 blocks, with monitors | A total in 7 s | The same |
| The same without monitors | A total within 15 minutes, from every block read whole | `found` after a minute, and no block read. The total waits |
| One's root does not open, and the monitors have no root of their own | A total after 50 s | `found` then. The total waits |

## The second step

The sure height is saved in the same write as the position, so it is of that chain. A file without it starts from what every provider has vouched for, and inherits no lapse.
Only a fork, a rescan, a late find, a withdrawn pin or a new provider lowers it.

A monitor signs its root with no nonce and no time, since a root is true of its chain for ever. It takes each new one to all providers at once, and hosts pass it on in the statements' batches. That is about 410 bytes for each block and feed.

| Option | Result |
|---|---|
| Monitors give their root to their own relays | Not built. Statements flow down from providers, so it might never reach the rest |
| Order a monitor's roots by its clock | Not built. One clock that had been fast would mute it in every relay. Nodes keep the four highest instead, so a replay displaces nothing. The one for the node's own tip [comes first](bugs/invalid-blocks-root-masks-monitors-true-root.md) |
| Put the roots in providers' datagrams | Not built. It would add 410 bytes to each of 14 answers. A node that misses a provider asks the monitors anyway, and their report has the root |
| The third monitor gets 3 s at each block | Not built. One dead monitor would add that to every wait of an outage. It gets them only while it is within 2 blocks, or unheard since the node came online |
| Two relayed roots stand in for a provider that is heard | Not built. Relays could keep the third's veto back, which today's direct question prevents. All three must have signed for that |
| The root ends the wait for a provider that is a second late, in place of a whole block | Not built. Two lying monitors could then hide a payment from a node that hears an honest provider, which promise 1 rules out |
| A provider that joins leaves the sure height alone | Built, so that a pruned newcomer would not take every total back to the wallet's birth. That [kept a liars' total sure](bugs/newcomer-leaves-liars-total-sure.md), so a join now lowers it |
| The monitors' search raises the sure height itself | Built first. The wallet did not see it rise, and left a stranger's tokens counted as offered. Only the search's conclusion raises it now |

### Measured

`day-mix` in the model, with 200 nodes: two providers are stopped, one hangs, one is 2 s slow and two lie. Figures are seconds until both totals, as median and 99th percentile, for seeds 1, 2 and 3.

| With three monitors | Step one | Step two |
|---|---|---|
| An outage's first block | 1.72, 1.71, 1.66 and 2.90, 2.86, 3.62 | 1.66, 1.67, 1.67 and 2.86, 3.07, 2.94 |
| Later blocks | 1.50, 1.48, 1.50 and 2.26, 2.26, 2.29 | 1.54, 1.52, 1.50 and 2.26, 2.26, 2.32 |
| A reorganisation of 6 | 2.13 and 2.27, 2.25, 2.27 | 2.13 and 2.26, 2.25, 2.27 |
| A wake after 10 blocks | 2.10 and 3.34, 3.57, 2.75 | 2.10 and 3.17, 3.31, 3.35 |
| A wake after 514 | 2.26, 2.27, 2.26 and 12.2, 12.5, 12.5 | 2.26, 2.26, 2.37 and 12.6, 12.4, 12.7 |

| Without monitors, seed 1 | Step one | Step two |
|---|---|---|
| An outage's first block | 1.69 and 2.67 | The same |
| Later blocks | 1.54 and 9.34 | 1.54, and 99 of 514 waits never end |
| A reorganisation of 6 | 2.13 and 5.73 | No wait ends |
| A wake after 10 blocks | 11.7 and 14.3 | 11.7 and 20.8 |

The model's monitors have each block as soon as its header, as with a full node. One that must fetch it from a provider is later.

### What it costs

- While a provider is away, a current total needs two monitors, and a provider that has signed their root.
- One lying monitor can then stop every total with its veto. Its root looks like that of the only honest monitor.
- Beside providers that have lost their index of old blocks, a restore needs the same. So does every wallet's total once such a provider joins.
