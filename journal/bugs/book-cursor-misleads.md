# book-cursor-misleads: the book's long poll ended with the same cursor, and rows changed under one cursor

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::the_books_cursor_changes_exactly_when_the_rows_do`, `tests/market/guards.rs::a_long_poll_of_the_book_ends_only_with_a_new_cursor`
- **Found by:** a model that checked a record of requests

The cursor was a counter that was read apart from the rows. It did not move when a quote expired, and the poll also ended at every change of the
node's view.

The cursor is now a hash of the rows and the block, made in the same read. The poll reads again at each change, and each second while there are rows,
until the cursor differs.
