# second-order-takes-losers-coins: a second order takes the coins of one that has lost a race, which then ends with nothing

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::a_second_order_leaves_a_loser_its_coins`, `crates/market/tests/market/trading/losers.rs::a_second_order_waits_for_the_change_of_a_loser_that_has_the_only_large_coin`, `crates/market/tests/market/trading/losers.rs::an_offer_that_is_taken_by_its_text_in_mid_race_is_paid_with_other_coins`
- **Found by:** a model that made orders sign again

A refused swap frees its coins, and its order can go on with no others.

**Fix.** The wallet knows which swaps are still racing, and spends their coins last. Another market order starts no swap while one of them awaits its replacement.

**The limit.** A payment, an offer that is taken by its text, or a live swap that is already under way still takes those coins if no others will do. So does an order whose key names one. The loser then stops safely.
