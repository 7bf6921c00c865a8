# shut-out-fill-stays-pending: a fill that a later one has shut out reads as pending

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/second_orders.rs::a_fill_whose_coin_a_later_fill_has_taken_says_so_and_gives_its_amount_back`
- **Found by:** a model that tested the core on the real programs

A taker's swap died with its parent, and the taker bought again with the same coin. Until the next block the maker had both fills as plainly pending, and its quote as sold out.

**Cause.** The wallet no longer sends a swap that a later one replaces, so no refusal ever came. Only a refusal marked the item and gave its amount back.

**Fix.** The view already ranks the two. A pending item that is outranked by its replacement says so in `paused`, and a quote counts such a fill as it does a refused one. The returned amount still goes only to swaps that exclude the old fill. Sending the old swap again for a verdict could have evicted the new one.
