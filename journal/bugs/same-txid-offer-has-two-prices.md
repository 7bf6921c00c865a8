# same-txid-offer-has-two-prices: an offer is sold at the price that another copy of the wallet gave it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::offers_of_one_lot_at_two_prices_are_two_orders_though_neither_has_a_key`
- **Found by:** a model that wrote none of the code

A program that sends no idempotency keys offers 250 KST for 0.01. Its wallet is restored before the next block, and offers 250 KST for 0.09. Both openings have one txid. The item shows 0.09, and the book sells that lot for 0.01.

**Cause.** Nothing in an opening depended on the price.

**Fix.** An opening with no key has a tag made from its price. Starting the search for the nonce from a hash of the price would also part the txids. But the two would still read as versions of one order, and tags already part those.
