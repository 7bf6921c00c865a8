# crossed-offer-has-no-warning: an offer under the best bid is posted with no word

- **State:** fixed
- **Test:** `tests/market/crossing.rs::a_listing_that_crosses_the_book_is_refused_unless_its_trader_allows_that`
- **Found by:** a model that tested the market

Another trader took both sides and kept 9%. Previews compared a price only with recent swaps, and only beyond 10%. The node now [refuses such a listing](../tradable-book.md#crossing) unless its trader allows it.
