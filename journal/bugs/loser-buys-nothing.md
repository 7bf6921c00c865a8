# loser-buys-nothing: an order that loses the race for a row ends with nothing, and its receipt counts the swap as traded

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::a_loser_buys_the_next_offer_or_quote_in_the_same_item_and_its_key_gives_that`, `crates/market/tests/market/trading/losers.rs::a_loser_keeps_to_its_limit_its_fees_and_its_preview_and_says_that_it_has_lost`
- **Found by:** a model that ran a crowd of buyers

An order ended as soon as it had signed, and never looked at the providers' verdict. It now waits for that, and signs for the next row with the same coins. [Lost races](../lost-races.md) has the design.
