# moving-price-refuses-default-order: a maker that moved by 0.01% had 11 of 20 default purchases refused

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/tolerance.rs::a_default_order_goes_as_far_as_its_previews_bound_and_no_further`
- **Found by:** a model that traded as a new user would

The command and the page held an order to its preview's exact prices, and makers change those while a trader reads.

**Fix.** A preview allows 0.5%, and shows that bound. [The journal](../default-orders.md) has the measurements.
