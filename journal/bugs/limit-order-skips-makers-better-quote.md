# limit-order-skips-makers-better-quote: after a partly filled quote, a limit order dropped that maker's other quotes

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::an_order_that_has_used_up_a_quote_goes_on_with_its_makers_others`
- **Found by:** a model that checked a record of clients' calls

A limit order previewed 200 KST at 10,000 and 90 at 10,100, and bought the 90 from another maker at 15,000.

**Cause.** After a swap the order guesses what the quote has left, and passed that guess on as if the maker had named it. A named quote that did not fit made the order leave the maker's whole sheet, and so did the twelfth change.

**Fix.** A guess is only a row to try, and counts as no change. The same mistake was in every market order: one quote that had moved past the limit hid its maker's others. An order now leaves a sheet only when the maker's best quote is beyond the limit, or after 12 changes.

**Cost.** If a whole ladder has moved past the limit unknown to the taker, the order makes up to 12 calls before it leaves that maker.
