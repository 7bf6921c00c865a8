# sold-offer-keeps-its-old-place: an offer that has just sold is missing from Recent activity

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/telling.rs::an_offer_that_has_sold_comes_first_by_trade_and_on_no_other_page`
- **Found by:** a model that used the page and the commands as a new trader

The history was paged by id, and a sale keeps its offer's id.

**Fix.** The page asks for the order in which the wallet learnt of each item or its trade. Sorting by time was rejected: block times may run two hours ahead, and would push a new order off the first page.
