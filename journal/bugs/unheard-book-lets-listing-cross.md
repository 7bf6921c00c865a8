# unheard-book-lets-listing-cross: a listing is not compared with a book that the node has yet to hear

- **State:** fixed
- **Test:** `tests/market/crossing.rs::an_unheard_book_stops_a_quote_and_delays_an_offer`
- **Found by:** a model

If peers had not shown the book within 3 s, the node compared a price only with the rows that it had. Just the preview said so.

**Fix.** While no peer has shown the book, the node refuses a quote with `unsynced`, and an offer waits up to 15 s.

The first fix refused every listing until a quorum had shown the book. `one_honest_provider_is_enough_to_find_deposits_and_to_swap` then failed: providers that drop the market's messages could stop a sale by text.
So an offer can still cross a book that all of a node's peers withhold for 15 s. Such peers could as well show an empty book.
