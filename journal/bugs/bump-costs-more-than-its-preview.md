# bump-costs-more-than-its-preview: a bump that was previewed as a replacement is signed as a dearer child

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::a_bump_that_was_previewed_as_a_replacement_adds_no_child`
- **Found by:** a model that tested the clients

Between a bump's preview and its order, another client spent the payment's change. The wallet then added a child, and the payment cost 40,022 units in all where the preview had said 30,410.

`agreed` held only the new transaction's fee. A replacement's fee includes the old one, and a child's comes on top of it, so the child looked cheaper.

`agreed` now has the preview's `total_fee`. An order that would raise that, or that would no longer replace anything of its item's, gets `changed`. The command's preview prints the figure too.
