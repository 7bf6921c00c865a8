# Facts, intents and one view

Of 389 bugs fixed up to a42652a4, 166 were in the wallet, and testers still found the same kinds within the hour. Seventeen predicates about unconfirmed transactions called each other,
most with a walk of their own. Three rankings chose among conflicting transactions: one for sending, one for the balance and one for the history. Nothing held them to one answer.

## The design

`View::of` is a pure function of the graph, providers' verdicts and the items. It sorts the open transactions parents first, and then makes a fixed series of steps, each of which reads only earlier ones.

1. **What does the owner want?** A transaction is *withdrawn* if its item was reported as ended, or if a later word has gone against it or an ancestor. This needs no ranking.
2. **What is in doubt?** Each transaction gets at most one doubt (missing, ended, replaced, refused, unsigned), and inherits the set of its doubtful ancestors.
3. **Which one wins?** One ranking: viable, then how likely mempools are to hold it, then the last word. From the top down, each transaction takes the outputs that it and its ancestors spend, as in BDK.
4. **What may be built on it?** A winner that is expected gets a footing, no better than its parents'.

Wanting and winning must stay apart. A payment whose cancellation providers refuse is withdrawn, and yet it leads.

Conflicts with the chain are not in the pass. The graph marks what is dead as blocks come, and only a fork makes it look again. So a pass costs nothing for settled history.
The wallet drops the view at every record and makes it when it is next read.

## Options

| Option | Why not |
|---|---|
| Settle all transactions in each pass, as BDK does | A wallet may have 100,000, and only the open ones can change |
| Keep each cluster's result, and redo only those touched | It needs a rule for what each record touches, and such rules bred the stale states |
| Let any child carry its ancestors by its own rank | A standby cancellation of a replaced opening is the newest transaction, and would bring that opening back. A rank therefore begins with the stamps of replaced ancestors |
| Let a replaced transaction lead once its replacement has lost | Mempools have evicted it, and nobody sends it. It is *unlikely* |
| Save every verdict | One more synced write for each transaction sent, and a liar could grow the file. Only verdicts that no restart would bring again are saved |
| Save no reported states | A wallet must remember that it called an order ended, since the owner may have ordered anew. They are also the events |

## Beside the old rules

The view first ran beside the old rules, which still decided, in the four random tests with 150 fresh cases each and in their saved cases. In 477,079 passes, 8,104 differed, which were 1,402 distinct situations.
None differed in what is sent, in what a payment may spend, or in which opening an offer shows. A model read two examples of each kind, and not all of them.

| Difference | First run | Second run | Explanation |
|---|---|---|---|
| No longer counted | 482 | 851 | Two swaps conflict only through the other sides' ancestors. The old rules compared direct inputs, and counted both. The second run adds unsigned versions that have lapsed |
| Now counted | 399 | 514 | Three causes. The other halves of the rows here. A child refused for its fee no longer makes its deposit missing. And a refused cancellation of an offer: **the view was wrong** |
| `pending` or `reorged` became `signed` | 501 | 0 | **The view was wrong.** An older unsigned version outranked the refused, complete one, and hid the refusal. Such a version has now *lapsed* |
| `pending` became `reorged` | 43 | 26 | A version that a fork removed beats one that providers refuse for a conflict. The old balance agreed, and the old history did not |
| Other doubts, or other inputs held | 82 | 54 | The deposit that is no longer missing, and an unsigned swap with a mined child |
| Another version or cancellation shown | 45 | 14 | The history now shows the one that the balance counts |
| A cancellation is lost | 1 | 1 | The order that was to race the swap seems to rest on a missing transaction, through the other side's ancestor. That was read from the code, and not confirmed |

The second run, of 436,680 passes, came after the first correction. The refused cancellation was misread in both: the examples were refusals for a low fee, and looked like the deposits. A directed test
failed at the switch, since a buyer may have beaten such a cancellation, and the old rule was restored. No random test had objected.

## Verdicts

The node's count of answers was tokio code, and the model had its own, which lacked the test for a current provider, the wait and the commonest reason. Both now drive `Submitter`.
A provider turns its full node's error into one of three causes, and most providers choose the cause even if their words differ.

When nobody answers, the submitter could simply go on trying. It would then send a payment that had since been cancelled. It reports the silence instead, and the wallet queues the transaction again.

## The file

Nine kinds of record are retired, and writes have version 2. A second copy of the whole enum would have read version 1 at about 150 lines. `convert.rs` keeps only the nine, and renumbers the rest.
The fixtures of a42652a4 were saved from that release's own tests: of about 3,000 wallets, eleven that between them have every kind of record that those tests write. One folder from a running node was added.

## What it gained and cost

Code lines leave out tests, comments and blanks. The later column includes all other work on the wallet in the same release.

| | a42652a4 | After |
|---|---|---|
| Predicates that call each other, and rankings | 17, 3 | 0, 1 |
| Assertions in the wallet | 1 | 8 |
| Files of the wallet that name an earlier release | 16 | 1 |
| Code lines of `wallet` | 12,856 | 11,877 |
| The same with `search` and `messages`, which were split off | 12,856 | 14,616 |
| Code lines of the core: the file, the graph, items, the view, balances and sending | 3,295 | 3,723 |
| Methods of `Wallet` | 443 | 428 |

The expectation that the rebuild would shrink the core was wrong. Nearly every old rule answered a real case and had to stay, and the pass's types, the invariants and the conversion are new.
The crate is smaller only because of the split. `Wallet` still has the methods that plan orders, cancellations and quotes.

`kestrel lab bench wallet` has 100,000 swaps. These are milliseconds, the fastest of 7 rounds in each of three alternating runs of release builds, on a machine with a load of 60 to 100 on 32 cores.

| | a42652a4 | With the view |
|---|---|---|
| Open the file | 858, 795, 542 | 936, 680, 774 |
| Balance | 107, 105, 76 | 124, 115, 127 |
| Send tokens | 62, 71, 61 | 61, 58, 66 |
| History as CSV | 537, 592, 405 | 431, 439, 398 |
| Follow a block | 0.9, 0.8, 0.7 | 0.9, 1.0, 1.0 |

The balance had gained two passes over all outputs, for offers' reserves and uncounted keys. It also sorted the coins twice, and now does so once: with 30,000 swaps in a debug build, 41, 48 and 39 ms became 28, 28 and 31.
This wallet has few open transactions. A pass over thousands was not timed.

After the switch, the five random tests passed 7,625 fresh cases between them, 1,525 each, on three successive builds, with no failure. One of them is new: three running copies of one wallet trade among forks and restores.
Its first 64 cases did not notice when the recognition of a restored wallet's versions was taken out, so the directed tests guard that.

## Fresh seeds after the lists of payees

The aim was 5,000 fresh cases. A model that wrote none of the wallet's earlier code ran the six families with `PROPTEST_CASES=400`, of which each takes a quarter. So one value of `PROPTEST_RNG_SEED` gives 100 cases.
Only finished runs are counted. The first build was made shortly before 8da5110a, from a tree that was not recorded. The last is ecc1c0b5 with [one fix](bugs/two-forks-strand-a-batch-item.md).

| Family | Values of the seed | First build | ecc1c0b5 | With the fix | In all |
|---|---|---|---|---|---|
| `every_wallet_ends_with…` | 810000 to 810007 | 100 | 200 | 500 | 800 |
| `a_copy_of_a_wallet_never…` | 820000 to 820009 | 100 | 300 | 600 | 1,000 |
| `running_copies_agree…` | 830000 to 830019 | 100 | 700 | 1,200 | 2,000 |
| `no_order_pays_twice…` | 840000 to 840012 | 100 | 400 | 800 | 1,300 |
| `every_swap_moves…` | 850000 to 850004 | 100 | 100 | 300 | 500 |
| `running_copies_pay_a_list…` | 860000 to 860018 | 100 | 600 | 1,200 | 1,900 |
| All | | 600 | 2,300 | 4,600 | 7,500 |

No case failed. The families pass 5,000 between them, and none does alone, for want of CPU time. That bug first showed after 1,316 good cases, so others as rare may remain.

## Fresh seeds before 0.6.0

Each run had `PROPTEST_CASES=400`. Proptest applies that variable after a family's own setting, so a run has 400 cases and not a quarter of them. The counts above are probably four times too low.
Only finished runs are counted, on four successive builds: 9,600, 12,800, 10,400 and 1,600 cases. The seeds were from 911000 to 928004.

| Family | Cases that passed |
|---|---|
| `every_wallet_ends_with…`, `a_copy_of_a_wallet_never…` | 5,600 each |
| `running_copies_agree…`, `running_copies_pay_a_list…` | 5,200 each |
| `no_order_pays_twice…`, `every_swap_moves…` | 4,800 each |
| `a_mined_item_has_paid…`, `a_restore_repeats_no_unpaid_invoice…` | 1,600 each |
| All | 34,400 |

One more run [failed](bugs/cancellation-takes-revived-payments-coin.md) at its 176th case. Only the last build has that fix, and it passes that seed.
