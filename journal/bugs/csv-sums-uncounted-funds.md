# csv-sums-uncounted-funds: the CSV sums to more than the totals if the wallet has found funds outside its range

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::the_csv_sums_to_the_totals_though_the_history_lists_uncounted_funds`
- **Found by:** a model that tested restores on real nodes

The history lists such receipts, and no total counts them. A last row of the kind `uncounted` now takes them away again, until they are moved in.
