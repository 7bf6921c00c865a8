# ninth-row-strands-limit-order: a limit order with over 8 rows neither trades nor lists its rest

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::an_order_with_more_than_eight_rows_does_what_its_preview_shows`
- **Found by:** a model that tested the market

Beside 12 lots the order bought 9, and left 1,100 KST unplaced.

**Cause.** The preview stopped at 8 swaps, and set `max_fee` for those.

**Fix.** A limit order makes up to 20 swaps before it replies. Its preview adds the book's further rows within the limit, and their fees. The order lists no rest while it has such rows.
