# stopped-lots-are-offered-again: a limit order remakes lots that its owner was told to order again

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_does_not_remake_the_lots_that_another_items_cancellation_has_stopped`
- **Found by:** a model that checked a load's record against the promises

Cancelling a payment stopped four lots that spent its change, and the preview said to order them again. The order remade them too, so 800 KST were sold where 400 were meant.

**Cause.** A cancellation stopped an order only if the cancelled item itself was one of its parts.

**Fix.** Whatever the owner signs also stops the orders of all the items that its preview names in `stops`.
