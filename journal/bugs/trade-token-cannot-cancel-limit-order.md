# trade-token-cannot-cancel-limit-order: a trade token can't cancel its limit order

- **State:** fixed
- **Test:** `tests/market/bounds.rs::a_trade_token_cancels_its_limit_orders_even_past_the_days_fees`
- **Found by:** a tester of 0.7.0

The cancellation got 403 with "that item is no trade".

**Cause.** The check knew purchases and sales, but not limit orders.

**Fixed.** A limit order counts as a trade.
