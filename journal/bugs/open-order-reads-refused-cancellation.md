# open-order-reads-refused-cancellation: an order that nobody cancelled says that its cancellation is refused

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::a_working_order_does_not_take_over_the_refusal_of_a_cancellation_that_its_node_has_made`
- **Found by:** a model that tried to break a fix

In a fee spike the node cancelled a refused live swap by itself, and providers refused that too. The working order showed that refusal as its own. No release has this.

**Cause.** The fix for [order-hides-refused-cancellation](order-hides-refused-cancellation.md) took any part's refusal.

**Fix.** Only an order that reads `cancelling` does.
