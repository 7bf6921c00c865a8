# draw-buys-a-short-lot: the draw takes a smaller lot, and the order ends short of its preview

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::the_draw_takes_no_smaller_lot_that_would_leave_the_order_short`
- **Found by:** a model that tested the fixes

In a contested market, 9 of 15 orders for 2,000 KST took a lot of 1,500 at the same rate, and found nothing that fitted the rest. The previewed lots were still open.

The draw compared only rates. It now takes only offers of the best one's size, so the order goes on as its preview did. Buyers therefore race more often for an offer whose size no other has, which costs the losers time and no fee.
