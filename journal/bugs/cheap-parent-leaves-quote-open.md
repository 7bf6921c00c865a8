# cheap-parent-leaves-quote-open: a quote is listed and reads open, but nobody can take it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/making.rs::a_quote_is_paused_while_its_stock_rests_on_a_payment_that_is_too_cheap_for_it`, `crates/market/tests/market/trading/faults/listings.rs::a_quote_leaves_the_book_while_the_estimate_is_far_above_what_its_stocks_parent_pays`
- **Found by:** a model that tested the clients

With an estimate of 10, a maker with one token output paid at rate 3 and posted a quote. Until that payment was mined, each purchase waited 11 s and was told that the maker was busy. The quote stayed in the book, and `paused` was null.

**Cause.** A share leaves out outputs whose unconfirmed ancestors pay under half the estimate. The listing, the history and the preview counted them.

**Fix.** All four now use one rule, and the history and the preview name this cause. The node also lists its quotes anew when the estimate changes, since that alone can pause a quote or open it again.

An output whose parent has no verdict from providers yet still counts as stock. That is so for a moment after every fill, and takers wait it out.
