# stalled-order-stops: an order ends with nothing if its maker falls silent after the taker has signed

- **State:** open
- **Test:** `crates/market/tests/market/trading/losers.rs::an_order_whose_maker_stalls_takes_the_next_row`
- **Found by:** a model that made orders sign again

The order cancels the swap and stops. Signing for the next row with the same coins would shut the swap out as well, and save the fee. But the cancellation must then wait for that choice,
which prolongs the maker's free option, and must still be made if no row is left.
