# deep-fork-strands-lists-item: a deep fork makes paid payees read unpaid

- **State:** open
- **Test:** `crates/wallet/tests/trading/batches.rs::a_third_copys_items_follow_a_list_through_forks_of_any_depth`
- **Found by:** a model that followed up leads

A copy saw two chains of one list before it had the key, and gave the second part two items. A fork of 8 blocks brought back the one that the key's reply lacked.

**Cause.** Without the key, nothing showed two later parts to be versions.

**Fix.** Each later part has a tag that any copy can check without the key.

**What remains.** It can still happen to a list that 0.5.0 signed, or if a later part gets its item before its parent is found. No expected failure shows that yet.
