# failed-batch-names-no-payees: a repeat of another copy's failed list named no payees

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_copies.rs::a_copy_that_saw_a_list_fail_gives_no_item_without_payees`
- **Found by:** the random test of lists, with seeds 71 and 72

A copy saw a list mined, and then a fork that replaced it. A repeat there gave the first item, rightly as `conflicted`, but with an empty `batch`, so a client learnt nothing of any payee. It now gets `key_used_elsewhere`, which says that the whole list has failed.
