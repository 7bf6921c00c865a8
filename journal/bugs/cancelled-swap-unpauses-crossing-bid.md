# cancelled-swap-unpauses-crossing-bid: cancelling a dropped swap puts its order's bid back over the offer

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::an_orders_bid_must_be_resumed_once_its_owner_has_cancelled_the_swap_for_a_better_row`
- **Found by:** a model that tried to break a fix

A fee spike dropped an order's purchase at 1,000,000, which [paused its bid](spike-moves-order-to-dearer-row.md). The owner cancelled that swap, and the bid returned. A stranger bought the offer and sold to the bid for 2,000,000.

**Cause.** The pause ended with the swap, and nothing compared the bid with the book.

**Fix.** If the owner stops a swap whose price is better than the limit, in a spike or not, the order's quote must be resumed. Resuming compares it with the book.

**Cost.** That is one more step, unless the order allows crossing.
