# N12: an offer whose output was spent as plain coin can stay in the book

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::an_offer_whose_output_was_spent_before_it_was_listed_is_not_shown`
- **Found by:** a model that read the project's journal and docs

The ledger does not show a plain spend. Providers spread a proof only if they see it in a new block while the offer is listed, and only up to 8 KB.
Their full nodes can't find an older spend without an index.

Nobody pays for such an offer. A preview and an order both ask the providers first, pass it over and hide it. No fix was tried.
