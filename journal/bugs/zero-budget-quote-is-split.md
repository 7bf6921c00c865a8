# zero-budget-quote-is-split: another quote's budget paid for a split that a quote had forbidden

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::one_quotes_budget_pays_for_no_split_that_only_another_needs`
- **Found by:** a model that tested the wallet

The need for a split came from all quotes of a side, and the budget from any. Now only a quote counts that by itself has a budget and could be shared
by 8 takers. The case passes, with its trigger and without.
