# K14: a taker can pay for a cancellation although its maker is at work

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::a_slow_taker_pays_nothing_if_the_quote_goes_to_another_from_other_coins`
- **Found by:** a model that read the project's journal and docs

One of three cases is fixed. A beaten taker cancelled if a single provider still called the maker's coins unspent. It now goes by most of those that
answer (`one_provider_that_misses_the_rival_costs_a_beaten_taker_nothing`).

If the quote went to others from other coins, the taker's signed swap is still valid. A maker that has honestly dropped it and one that keeps it as an
option send the same refusal, so the taker must cancel. Keeping the amount for every caller for 10 s would let anyone block a quote for free.

A maker that locks its wallet also refuses the swaps that are under way. The lock could wait up to 15 s for them, as a withdrawal does. That was not
tried, since an owner who locks expects the keys to be gone at once. Each case costs the taker at most its swap's fee.
