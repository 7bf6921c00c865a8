# full-book-quote-reads-open: a listing that a full book has no room for reads open

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::an_offer_that_the_book_has_no_room_for_reads_paused`
- **Found by:** a model that tested the market

Nothing told the wallet that its listing had been turned away. A quote now reads paused if the node's own book has no room for it
(`a_quote_that_the_book_has_no_room_for_reads_paused`).

Two parts are left. A standing offer still reads open, although only a buyer who has its text can take it. And a node that does not follow the book
can't tell that it is full, since peers don't answer a listing.
