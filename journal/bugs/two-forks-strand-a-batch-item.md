# two-forks-strand-a-batch-item: after two forks, a third copy's item called paid payees unpaid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_copies.rs::a_copy_that_has_seen_two_chains_of_a_list_has_one_item_for_each_part`
- **Found by:** the random test of lists, with seed 71, after 1,316 good cases

Two copies sign one list of two parts with one key, at different fee rates. Call their chains A and B. This is the trace of a third copy.

| Step | Item 3 | Item 4 | Item 6 |
|---|---|---|---|
| A is mined | A1, confirmed | A2, confirmed | |
| A fork takes B | B1, confirmed | A2, conflicted | B2, confirmed |
| The key is repeated | It gets 30 payees | | It gets 30 payees |
| A fork takes A again | A1, confirmed | A2, confirmed, with no payees | B2, conflicted, with 30 paid payees |

A2 and B2 have no input in common, and a copy links such versions only once it has saved the batch. This copy saw both before that.

A repeat now saves no batch while a fork could bring back a version that lies outside its items. It replies `partly_placed`, says that all the payees are in the wallet's items, and gives the batch once the fork's winner is final.
The cost is a wait of about six blocks, in a copy that has seen both chains mined. The fix of [deep-fork-strands-lists-item](deep-fork-strands-lists-item.md) has since removed that wait for new lists.

| Option | Why not |
|---|---|
| Link such versions as they are mined | A tag depends on the coin that it spends, so without the key they look like two orders that pay the same |
| Merge the two items at the repeat | Clients have heard of both. One would be left with no transaction, which is a new state for the history, the events and the file |
| Move the payees to whichever item is mined | A client that follows the ids in its reply would still read `conflicted` |
