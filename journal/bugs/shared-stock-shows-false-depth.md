# shared-stock-shows-false-depth: quotes that share a stock each show all of it

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::quotes_that_share_a_stock_show_it_once_and_trade_what_their_preview_showed`
- **Found by:** a model that tested the market

Three quotes on 10,045 KST showed 30,000 of depth, and a preview promised that. The maker now [divides its stock](../tradable-book.md#shared-stock) among them.
