# deep-fork-counts-order-twice: after a deep fork a limit order counts its amount twice

- **State:** open
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_counts_its_amount_once_while_the_history_is_held_on_a_replaced_chain`
- **Found by:** a model that followed up earlier testers' leads

For some seconds after a fork of 30 blocks, an order for 100 KST had 100 traded and 100 unplaced.

**Cause.** `traded` went by the history, which was held on the old chain, and `unplaced` by the order's line, which was on the new one.

**Fix.** Tokens that the history still shows as traded are not unplaced, so the order neither counts them twice nor lists them meanwhile.

**What remains.** The finder's script passes, but the Rust test also passes without the fix. No expected failure shows that yet.
