# endings-hold-up-orders-after-start: After a start, a seller's orders queue behind all of its offers' endings

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::a_start_hands_many_endings_over_in_few_calls_and_leaves_room_for_orders`
- **Found by:** a model that ran stress tests

A seller with 640 lots that had ends restarted, and its next payment took 10 s to reach a full node. The start's processor time grew with the square of the lots.

**Cause.** Each start made one call for each ending and each provider, all at once. A connection serves 16 calls in order, so a submission waited behind them all. The handover also searched lists for each ending.

**Fix.** A call carries up to 32 endings, and a seller has at most 4 such calls open to a provider, with the newest deposits first. Deposits are kept in maps.

**Cost.** `Keep` and its answer have changed, within wire version 7.
