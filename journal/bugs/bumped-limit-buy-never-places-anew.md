# bumped-limit-buy-never-places-anew: a bump says that a limit order buys the rest anew, and it cannot

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_bump_of_an_orders_first_swap_stops_the_later_ones_and_promises_nothing`
- **Found by:** a model that tried to break a fix

No release had it. The bump had used up the order's `max_fee`.

**Cause and fix.** As [bumped-limit-buy-bids-across-book](bumped-limit-buy-bids-across-book.md). The preview again lists the later swaps as stopped.
