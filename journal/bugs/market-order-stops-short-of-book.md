# market-order-stops-short-of-book: a market order stops short though the book could finish it

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::an_order_finds_the_only_lots_that_make_up_its_amount` and `crates/market/src/sizes.rs::an_order_is_finished_whenever_some_lots_make_up_its_amount`
- **Found by:** a model that tested orders on the real programs

With one lot of 500 KST and three of 400, `buy 1200` took 500 and 400.

**Cause.** Both looks ahead were greedy.

**Fix.** If neither finishes the order, a search tries the mixes of sizes. This is a subset sum, so one choice looks at no more than 50,000 rows, and then goes by the greedy looks. That can matter only in a book with dozens of sizes of which very few mixes fit.
