# cancelled-limit-order-signs-again: a limit order that is cancelled in mid-race still takes the next row

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders.rs::an_order_that_is_cancelled_in_mid_race_signs_for_no_other_row`
- **Found by:** a model that reread its own limit orders

The wallet asked whether the order had been stopped only when it looked up the line's coin, and a replacement keeps the coins that it has. It now asks before every swap and lot.
