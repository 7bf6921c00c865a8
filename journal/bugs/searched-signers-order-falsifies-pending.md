# searched-signers-order-falsifies-pending: after a fork, a restored watch-only wallet's `pending` is wrong

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_signers_orders_that_only_the_search_found_count_after_a_fork`
- **Found by:** a model that tested the operator's tools

A signer sent two orders, which a restored backup found by its search. The signed files were submitted, and a fork removed both. `pending` read -2,000 KST for -10, and the offer could not be cancelled.

**Cause.** The signatures made those transactions the wallet's own, but no replay had given their amounts. Their token change counted as nothing.

**Fix.** The wallet saves the amounts with the signatures. It reads them from the payload, which it checked when it prepared the order. If they can't be told or don't add up, it goes on treating the transaction as another copy's.
