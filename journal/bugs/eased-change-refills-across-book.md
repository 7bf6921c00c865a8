# eased-change-refills-across-book: a top-up crosses the book unchecked

- **State:** fixed
- **Test:** `tests/market/easing.rs::what_a_change_lists_anew_is_compared_with_the_book_though_its_price_backs_off`
- **Found by:** a model that tested the clients on the real programs

A maker topped an ask up from 1 to 1,000 KST and raised its price by one base unit. The ask lay 25% under a bid, and was not refused.

**Cause.** Only the rates were compared, so the whole new amount counted as moved away from takers.

**Fix.** [One decision](../backing-off.md) says what of a change backs off. The amount that it adds is checked as a new listing.
