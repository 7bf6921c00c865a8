# stuck-limit-order-has-no-event: a limit order becomes stuck with no event

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_has_one_event_when_its_lots_become_stuck`
- **Found by:** a model that tested 0.7.0

Only the order's parts had events, so a client that follows the folded history heard nothing.

**Cause.** Only items with transactions were announced as stuck.

**Fix.** An order has an event when its first part becomes stuck.
