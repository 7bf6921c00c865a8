# book-calls-own-offer-foreign: the book says `own: false` of the wallet's own offer

- **State:** fixed
- **Test:** `tests/market/trading.rs::no_book_calls_an_offer_of_the_wallets_other_copy_a_strangers`
- **Found by:** a model that checked a record of clients' requests

A call marked the wallet's listings and then read the book, and an offer that came from a peer in between was not marked. The next call was right. No order could trade with such a row, since an order marks and chooses in one step.

A call now marks and reads in one step too. The cost is that it holds the wallet while it sorts the rows.
