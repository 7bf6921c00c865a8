# limit-preview-passes-waiting-funds: a limit order's preview passes, and the order is refused until the next block

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_preview_refuses_a_live_sale_whose_tokens_wait_for_a_block_as_its_order_does`
- **Found by:** a model that followed up earlier testers' leads

**Cause.** A live rest needs a free coin to begin its line at. Only the order looked for one, and the preview counted funds that wait for a block.

**Fix.** The preview looks for that coin too.
