# unheard-book-lets-listing-cross: a listing is not compared with a book that the node has yet to hear

- **State:** fixed
- **Test:** `tests/market/crossing.rs::a_node_that_has_not_heard_the_book_lists_only_if_its_trader_allows_that`
- **Found by:** a model

If peers had not shown the book within 3 s, the node compared a price only with the rows that it had. Just the preview said so.

**Fix.** The node refuses the listing with `unsynced`, on which programs already try again. `allow_crossing` lists all the same, so silent peers can't stop a seller who hands an offer over as text.
