# kept-cancellations-pay-the-replacements-rate: cancelling an unmined limit order can cost 14 times too much

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::the_cancellations_that_are_kept_for_replaced_lots_pay_the_ordered_rate`
- **Found by:** a model that ran the old bugs' scripts before the release. No release had it

A seller cancelled an order of eight unmined lots, whose chain had no room for a child of each. The wallet replaced an opening, and kept a cancellation of each lot in case the lots were mined first.
The preview's fee was 562,218 units, where 0.6.0 gave 7,937. With the lots mined first, the order paid 104,624, where 0.6.0 paid 7,360.

**Cause.** [A kept cancellation](../reconcile.md) took its rate from the replacement that it stands in for. That one also pays for all that it evicts, so its rate is far above the ordered one. Each kept cancellation then made up for its whole chain of ancestors at that rate.
The script that showed it passed, since it asks only that the lots end. The figure in its last line gave the bug away.

**Fix.** The order passes on its own rate, as in 0.6.0. A first guess was that the kept cancellations outbid each other, but forbidding that changed no fee.
