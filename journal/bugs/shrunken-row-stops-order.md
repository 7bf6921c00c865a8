# shrunken-row-stops-order: an agreed order stops if someone has taken a little of one row

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::an_order_whose_first_row_has_shrunk_goes_on_with_what_was_agreed_of_the_others`
- **Found by:** a model that tested the market

With 5 KST gone from the first row, 215 of 1,200 were traded. Each later swap is now [trimmed to its part of the preview](../tradable-book.md#holding-an-order-to-its-preview).
