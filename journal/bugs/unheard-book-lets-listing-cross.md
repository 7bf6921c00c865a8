# unheard-book-lets-listing-cross: a listing is not compared with a book that the node has yet to hear

- **State:** fixed
- **Test:** `tests/market/crossing.rs::an_unheard_book_stops_a_listing_unless_it_may_cross`
- **Found by:** a model

If peers had not shown the book within 3 s, the node compared a price only with the rows that it had. Just the preview said so.

**Fix.** If no peer has shown the book, the node asks every provider for its best rows. If none answers, it refuses every listing with `unsynced`, unless crossing is allowed.

The first fix refused every listing until a quorum had shown the book. `one_honest_provider_is_enough_to_find_deposits_and_to_swap` then failed: providers that drop the market's messages could stop a sale by text.
The second let an offer go ahead after 15 s, so it could still cross. Asking the providers keeps both promises.

**Cost.** The market has a new call, `Best`. A provider of 0.5.0 refuses it.
A standing offer keeps asking for 15 s, since a busy provider refuses too. It is then refused, where release 0.5.0 made it unchecked.
