# disk-image-hides-limit-orders-fills: after a disk image, a filled limit order reads as having traded nothing

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_disk_image_counts_the_fills_that_came_after_it`
- **Found by:** a model that followed up earlier testers' leads

A bid for 200 was filled, and an image from before that was put back. The fills were separate items, and the order had traded 0. Its owner could have ordered again.

**Cause.** Only the wallet's file said which items are an order's parts.

**Fix.** Every swap, lot and fill of a saved order gets the tag of the order's key, also after a restart. An order with no key has a tag of its own. A mined transaction with that tag joins the order, which `a_disk_image_counts_the_swap_that_made_up_for_a_lost_one` tests for a swap.
Spending the line's coin would have proved nothing, since any other order may do so.
