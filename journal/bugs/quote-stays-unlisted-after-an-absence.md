# quote-stays-unlisted-after-an-absence: after a long absence a quote stayed off the book until the next block

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_quote_is_listed_once_the_search_has_caught_up_after_an_absence`
- **Found by:** a model that tested the wallet

What to list was worked out while the search was far behind, and kept until a block or an event. The search's end is neither. A maker that has quotes
and can't sign yet now looks again each second. The case passes, with its trigger and without.
