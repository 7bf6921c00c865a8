# stalled-order-stops: an order ends with nothing if its maker falls silent after the taker has signed

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::an_order_whose_maker_stalls_takes_the_next_row`
- **Found by:** a model that made orders sign again

The order cancelled the swap and stopped. It now signs for the next row with the same coins, which shuts the swap out as well and saves the fee. It cancels only if it ends with no replacement,
or with one that has lost (`a_stalled_swap_is_cancelled_if_its_replacement_loses_too`). The maker's free option lasts that much longer, which the order's 30 s bound.
