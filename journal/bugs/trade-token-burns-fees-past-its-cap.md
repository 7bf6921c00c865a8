# trade-token-burns-fees-past-its-cap: a trade token burns fees by cancelling fills

- **State:** fixed
- **Test:** `tests/market/bounds.rs::a_trade_token_outbids_no_taker_past_the_days_fees`, `tests/market/bounds.rs::an_order_stops_before_the_swap_that_follows_the_days_fees`
- **Found by:** a tester of 0.7.0

A token cancelled eight fills of one quote, outbidding the taker each time, and spent 260 times its daily fees.

**Cause.** Cancellations were exempt, and only a named rate was weighed.

**Fixed.** The cancellation's planned fee is weighed in the turn that signs it, and so are the day's fees before each swap. See [the design](../authority.md).
