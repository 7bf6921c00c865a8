# quote-reads-cancelled-after-fork: a quote reads cancelled after a fork, with no withdrawal

- **State:** not a bug
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_fork_ends_no_quote_unless_it_brings_back_a_fill_that_uses_up_the_rest`
- **Found by:** a model that ran recorded loads

A failed fill gives its amount back, and the quote's item shows that. If a fork then mines the fill after all, nothing is left, and the item ends. It has no transaction, so it ends as `cancelled`, while the fill's item shows the trade.
Keeping it open would overfill the quote.

A fork alone ends no quote, also in the wallet's random trading with forks and restarts. The tester's three items were not traced, and an expiry reads `cancelled` too.

One real cause of such a reading was found later, and is fixed: [a restart forgot a refusal](restart-cancels-returned-quote.md).
