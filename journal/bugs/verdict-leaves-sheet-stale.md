# verdict-leaves-sheet-stale: a maker's listing ignores providers' verdicts on its stock

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_quote_leaves_the_book_and_returns_with_the_verdicts_on_its_stock`, `crates/market/tests/market/trading/limit_orders/checks.rs::a_purchase_takes_a_quote_that_a_passing_refusal_of_its_stock_had_paused`
- **Found by:** a model that read the code behind two faults in recorded loads. Those records were not kept, so it is only their likely cause

An unpaused quote was missing from the book. And a limit purchase rested over a row whose maker had once told it that the quote was gone.

**Cause.** A maker worked out its listing anew only at a block or an event. A verdict on an unmined payment changes the stock and causes no event, so no new sheet followed.

**Fix.** A changed verdict does that too.
