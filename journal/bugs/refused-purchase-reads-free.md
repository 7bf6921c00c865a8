# refused-purchase-reads-free: a purchase that providers refuse reads as free

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::a_refused_swap_that_can_still_be_mined_shows_the_fee_that_it_would_pay`
- **Found by:** a model that checked its record of clients' requests

A second taking was previewed and accepted at a fee of 0, and the first purchase then paid 14,000.

**Cause.** An item has only the fees that are paid or expected, and previews, `agreed` and receipts went by that.

**Fix.** Those now go by the fee that the deal pays if it is mined, and the item gives that as `fee_if_mined`. Putting it into `fee` was tried. That broke the rule that the items' fees add up to the balance's `pending`.
