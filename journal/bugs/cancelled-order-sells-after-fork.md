# cancelled-order-sells-after-fork: a cancelled limit order is listed and sold after a one-block fork

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellation_holds_for_conflicted_lots_that_a_fork_brings_back`
- **Found by:** a model that checked a load's record against the promises

A block made an order's lots `conflicted`, and the owner cancelled the order. A fork then mined the lots, and a buyer took all 400 KST.

**Cause.** The cancellation left conflicted lots out, and only a signed transaction could record the wish to cancel.

**Fix.** The wallet saves the wish for every lot and every failed swap, and carries it on as it does a lost cancellation. It also signs a spare cancellation for each lot that a fork can bring back, so that a locked wallet has one. This covers a lot whose sale is undone too. [The design](../cancelling-orders.md) has the options.

**Cost.** The wallet's file has a new kind of record, which 0.5.0 can't read. Cancelling needs an unlocked, synced wallet until each lot's end is final.
