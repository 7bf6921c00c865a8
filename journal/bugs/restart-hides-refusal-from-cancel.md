# restart-hides-refusal-from-cancel: a limit order that is cancelled just after a start still buys

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellation_just_after_a_start_reaches_a_refused_purchase`
- **Found by:** a model that tested the market

Providers refused an order's swap. Its owner restarted the node and cancelled at once. The swap counted as traded, so it was not cancelled, and was mined after the spike. Release 0.5.0 does the same.

Its cause and its fix are those of [restart-cancels-returned-quote](restart-cancels-returned-quote.md): refusals are now saved.
