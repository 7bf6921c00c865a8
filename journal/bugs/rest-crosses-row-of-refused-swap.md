# rest-crosses-row-of-refused-swap: a limit order rests across a row whose swap has failed

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_across_the_row_of_a_swap_that_providers_have_refused_since`
- **Found by:** a model that read the code behind a crossing in a recorded load

A maker completed an order's swap, and providers then refused it. The order listed that amount too, across the row that the maker was about to get back.

**Cause.** The check for crossing left out what the order had traded with, whatever had become of the swap.

**Fix.** A failed swap leaves its row as it was.
