# full-book-quote-reads-open: a listing that a full book has no room for reads open

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_listing_that_only_others_books_have_no_room_for_reads_paused`, `crates/market/tests/market/trading/faults/listings.rs::a_quote_that_the_book_has_no_room_for_reads_paused`, `crates/market/tests/market/trading/faults/listings.rs::an_offer_that_the_book_has_no_room_for_reads_paused`
- **Found by:** a model that tested the market

Nothing told the wallet that its listing had been turned away. A node that carries the book sees that for itself, but a leaf holds only its own listings.

A leaf now asks its carriers which of its listings they have no room for, when it has a new one and every 20 s. A quote or an offer reads paused once three of them say so, or most of fewer than four.

The cost is two small notes for each carrier every 20 s, on a leaf with listings.
