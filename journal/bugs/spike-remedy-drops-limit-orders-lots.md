# spike-remedy-drops-limit-orders-lots: the remedy for a stuck limit order drops its later lots

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_places_anew_the_lots_that_a_bump_of_its_first_one_replaces`
- **Found by:** a model that tested the clients on the real programs

A spike dropped an order's four lots from the mempools. The bump that `stuck` named replaced the first and ended the other three, which were never placed again.

**Cause.** The later lots were among the items that the bump stops, and an order makes up for nothing that its owner has agreed to stop.

**Fix.** While the order still makes up for failed parts, a bump of one part does not list the later ones as stopped. They fail, and the order places their amount anew from its line. What a bump adds to a lot's fee was agreed by itself, and so does not use up the order's `max_fee`. The new lots pay the order's own rate, so they wait for the spike to pass or for a bump of their own. After the order's hour, the preview lists them as before.
