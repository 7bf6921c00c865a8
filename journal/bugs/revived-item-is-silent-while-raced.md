# revived-item-is-silent-while-raced: an item that a fork has revived does not say so while a later order races it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_revived_purchase_says_so_while_a_later_order_races_it`
- **Found by:** a model that checked a load's record against the promises

A purchase had read `conflicted`. After a fork it read `reorged` with no `paused` text, as if the wallet were sending it again.

**Cause.** The only text advised a cancellation, so it was left out while a later order spent the item's coins.

**Fix.** Such an item says that it is possible again, and that the later item will end it.
