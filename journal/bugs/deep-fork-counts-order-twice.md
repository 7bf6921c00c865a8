# deep-fork-counts-order-twice: after a deep fork a limit order counts its amount twice

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_counts_its_amount_once_while_the_history_is_held_on_a_replaced_chain`
- **Found by:** a model that followed up earlier testers' leads

For some seconds after a fork of 30 blocks, an order for 100 KST had 100 traded and 100 unplaced.

**Cause.** `traded` went by the history, which was held on the old chain, and `unplaced` by the order's line, which was on the new one.

**Fix.** Tokens that the history still shows as traded are not unplaced, so the order neither counts them twice nor lists them meanwhile. The line gets the tokens back only once providers have refused the old swap, which the first test left out.

A later load showed the same for lots that the new chain had made impossible: they counted as resting and as unplaced. They no longer rest (`lots_that_a_fork_has_killed_do_not_rest_while_the_history_is_held`).
