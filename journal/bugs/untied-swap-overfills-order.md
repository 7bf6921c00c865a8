# untied-swap-overfills-order: an order without a key can sign a live swap that a fork adds to its whole amount

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::no_live_swap_follows_a_replacement_without_spending_its_change`
- **Found by:** a model that reviewed how orders sign again

After a lost race, each later swap must spend the change of the one before. Funding took that coin as a preference, and only a key's tag checked the result. A live swap may not use a coin whose unconfirmed ancestors
exceed 32,000 bytes, so it took another. An order for 100 could then lose a lot of 100, buy 60 and 40, and end with 140 if a fork mined the first.

**Fix.** The wallet checks the funded swap for the change before it signs. The order otherwise ends short, and says why.
