# limit-order-rests-under-live-bid: a limit order lists its rest under a bid that still stands

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::an_order_takes_what_a_quote_has_beyond_one_swap`
- **Found by:** a model that checked its record of clients' requests

The order sold 3,599 KST to a bid for 5,000, and listed the rest at half that price.

**Cause.** A row shows only what one swap can take, and the order took a row that it had traded with for used up.

**Fix.** The order asks the maker again while the quote's whole amount exceeds what it has traded. That remainder counts as offered until the maker denies it.

**Cost.** A limit order makes one more call to a maker whose quote others had partly filled.
