# tight-coin-preview-promises-all-lots: a limit sale's preview promises a lot that the wallet can't pay for

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_sale_lists_all_the_lots_of_its_preview_or_both_are_refused`
- **Found by:** a model that tested the market

The preview had four lots, and the order could pay for three.

**Cause.** The preview used a formula, which left out the last opening's change.

**Fix.** The preview plans each opening on the change of the one before, with the code that the order uses. The order saves all of its lots or none.

**Cost.** An order whose lots would overfill an unmined chain is refused until the next block, where it used to list some of them.
