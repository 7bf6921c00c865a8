# order-lists-ordered-terms: a finished limit order was listed with more than it had traded

- **State:** fixed
- **Test:** `tests/launch/limit_orders.rs::lots_sell_and_end_while_their_seller_is_away`
- **Found by:** a model that read the code, and another that reproduced it

An order for 800 KST that had sold 200 was listed as `-800 KST` and `confirmed`, by `kestrel history` and by the page. The CSV and the API were right. The columns of a confirmed or final order now give what it has traded.
