# bumped-limit-buy-bids-across-book: after a bump, a limit order bids over the lots that it had taken

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_bump_of_an_orders_first_swap_stops_the_later_ones_and_promises_nothing`
- **Found by:** a model that tried to break a fix

No release had it. A third trader sold to the order and bought the freed lots, and kept 18%.

**Cause.** [A fix](spike-remedy-drops-limit-orders-lots.md) left an order's later parts out of what a bump stops. For swaps, that list is also what pauses a rest which would cross the freed rows.

**Fix.** Only lots are left out.
