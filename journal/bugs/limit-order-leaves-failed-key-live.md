# limit-order-leaves-failed-key-live: a failed purchase that is ordered again as a limit order can be bought twice

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_failed_purchase_and_the_limit_order_that_repeats_it_are_never_both_mined`
- **Found by:** a model that checked its record of clients' requests

After a fork of one block, both swaps were confirmed.

**Cause.** A limit order's key names no coin, so the order left the failed order's coin unspent.

**Fix.** A new limit order's line begins at that coin, so its first swap, lot or fill spends it.
