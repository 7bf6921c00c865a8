# pending-differs-from-items-after-fork: after a fork has removed swaps, `pending` is not the sum of the unmined items

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::pending_is_the_sum_of_the_unmined_items_after_a_fork_has_removed_swaps`
- **Found by:** the wallet's random tests, on fresh seeds

One of 60 runs showed it. A fork removed two chained swaps whose last signatures the wallet lacked, and providers kept both. The wallet took such a swap for held only if providers had
accepted a direct child, and this one's child was never sent either. So the first swap stayed doubtful, and a cancellation and a sale further down counted in no balance, although the mempool had them.

Any accepted descendant now shows that providers hold a transaction.
