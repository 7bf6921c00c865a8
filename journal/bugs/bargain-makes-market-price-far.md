# bargain-makes-market-price-far: a cheap lot makes `--yes` refuse the market's own price

- **State:** fixed
- **Test:** `crates/market/src/price.rs::a_bargain_in_the_book_makes_no_swap_at_the_median_far`
- **Found by:** a model that tried to break a fix

No release had it.

**Cause.** Each swap was held to 1.5 times the book's price, which for a market order is the mean of its own swaps. A bargain pulled that below the median.

**Fix.** A swap within 10% of the median is never far.
