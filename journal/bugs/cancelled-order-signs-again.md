# cancelled-order-signs-again: a cancelled limit order signed a new version of its swap

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_that_is_cancelled_in_mid_swap_signs_no_other_version`
- **Found by:** a model that tried to lose money with limit orders

The owner cancelled while a live swap was on its way to the maker. The maker said that it had come too late, and the wallet signed another version, which bought 100 KST.
`propose_again` built ties that named no order, so neither the order's stop nor its line was checked. It now reads the order from the item.
