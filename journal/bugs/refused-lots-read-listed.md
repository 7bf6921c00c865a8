# refused-lots-read-listed: a limit order says "listed" while full nodes refuse all of its lots

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::lots_that_providers_refuse_do_not_read_as_listed`
- **Found by:** a model that tested the market

An order read "listed 400 KST" with no pause, though no lot was in a mempool or the book.

**Cause.** A refused opening counted as resting, and the order passed on nothing of what providers said of its parts.

**Fix.** A lot counts as unplaced while providers refuse its opening or an ancestor, and the order's `paused` gives their reason. Its `end_held_by` is the fewest providers that hold the ending of any open lot, which `an_order_says_how_many_providers_hold_the_endings_of_its_lots` tests.
