# old-refusal-returns-with-fork: after a fork, a sold quote gets a second item

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_fork_brings_back_no_refusal_of_a_fill_that_was_mined_since`
- **Found by:** a model that tried to break a fix

A refused fill was mined, and a fork then removed it. The old refusal counted again, so the quote returned as a new item, which soon read `cancelled`.

**Cause.** [Saving refusals](restart-cancels-returned-quote.md) made them outlast a block.

**Fix.** Mining ends a refusal.
