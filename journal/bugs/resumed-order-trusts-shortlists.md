# resumed-order-trusts-shortlists: a limit order that has heard no peer lists unchecked, or not at all

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_over_a_lot_that_is_too_large_for_the_shortlists`, `crates/market/tests/market/trading/limit_orders/checks.rs::peers_that_withhold_the_book_keep_no_rest_from_being_listed`
- **Found by:** a model that read the code. It was not shown on real nodes

Only a new order asked the providers for the best rows when no peer had shown any. An order that went on after a restart did not, so peers that withheld the book kept its rest unlisted.
A purchase took the providers' shortlists for the book, although they leave out every lot that is larger than the order.

**Fix.** Every limit order asks the providers before it lists, unless it has heard the book. Shortlists no longer count as that.
