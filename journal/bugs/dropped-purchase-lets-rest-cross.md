# dropped-purchase-lets-rest-cross: a limit order bids its limit over the very row that it failed to buy

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_over_a_row_whose_swap_a_fee_spike_has_dropped`
- **Found by:** a model that tested the market

A fee spike dropped an order's purchase at half its limit. The order then bid its limit, and a stranger took both sides and kept 982,350 base units. Release 0.5.0 does the same.

**Cause.** The check for crossing went by the book. That hides a taken offer for two blocks, and lacks a filled quote until its maker gets it back.

**Fix.** The order also counts the row of each of its own swaps that providers refuse, unless they name a conflict. It says why it waits, and sends the swap again at each block.

**Cost.** Such a rest stays unlisted until that swap is accepted or beaten, even if the maker has left.
