# deep-fork-strands-lists-item: a deep fork makes paid payees read unpaid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_third_copys_items_follow_a_list_of_release_0_5_0_through_forks_of_any_depth`
- **Found by:** a model that followed up leads

A copy saw two chains of one list before it had the key, and gave the second part two items. A fork of 8 blocks brought back the one that the key's reply lacked.

**Cause.** Without the key, nothing showed two later parts to be versions, and two items could never become one.

**Fix.** Each later part has a tag that any copy can check without the key. A part that 0.5.0 signed has only the key's tag, and a part may be found before its parent. Such a part gets an item of its own at first.
Once the key or the parent shows what it is, its transactions move to the list's item. A copy saves the key of another copy's list for that.

**Cost.** The emptied item stays in the history as `cancelled`, with no amounts, and its `paused` names the item that stands for it. The file has two more kinds of record.
