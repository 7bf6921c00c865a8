# csv-loses-payees-of-a-list: the CSV does not say whom a list paid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/exporting.rs::each_payee_of_a_list_has_a_row_that_changes_no_sum`, `crates/wallet/tests/trading/exporting.rs::every_item_has_a_row_in_the_order_of_time_and_a_limit_orders_parts_name_it`
- **Found by:** a model that tested 0.6.0

A list was one row with an empty `to`. Rows were in the order of ids and not of their times, and limit orders were left out.

**Fix.** Each payee, and each of several deposits, has a row with no `id` and with its amounts in new columns. Splitting the item's own row was turned down, since its fee belongs to no payee and programs expect one row for each `id`.
