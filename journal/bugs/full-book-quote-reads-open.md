# full-book-quote-reads-open: a listing that a full book has no room for reads open

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::a_quote_that_only_others_books_have_no_room_for_reads_paused`
- **Found by:** a model that tested the market

Nothing told the wallet that its listing had been turned away. A quote or a standing offer now says so if the node's own book has no room for it
(`a_quote_that_the_book_has_no_room_for_reads_paused`, `an_offer_that_the_book_has_no_room_for_reads_paused`).

A node that does not follow the book can't tell that it is full, since peers don't answer a listing. Every maker would have to ask the providers after each
of its sheets. It follows the book for 15 minutes after `kestrel offer list`.
