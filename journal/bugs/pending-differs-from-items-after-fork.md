# pending-differs-from-items-after-fork: after a fork has removed swaps, `pending` is not the sum of the unmined items

- **State:** open
- **Test:** `crates/wallet/tests/trading/random.rs::pending_is_the_sum_of_the_unmined_items_after_a_fork_has_removed_swaps`
- **Found by:** the wallet's random tests, on fresh seeds

One of 60 runs showed it, with `PROPTEST_RNG_SEED` 7231. It is not traced whether the wallet or the test's sum is wrong. The random tests make no allowance for it, so they can fail by chance.
