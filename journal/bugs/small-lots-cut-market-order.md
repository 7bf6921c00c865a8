# small-lots-cut-market-order: eight small lots cut an order for 5,000 KST to 400

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::small_lots_at_the_top_of_the_book_leave_an_order_the_swaps_to_finish`
- **Found by:** a model that traded as a new user would

An order took the best rows until it had made its eight swaps, although a quote within its limit had all of the rest.

**Fix.** An order takes the best row after which it can still get furthest. [The journal](../default-orders.md#finishing-the-amount) has the rule and its limits.
