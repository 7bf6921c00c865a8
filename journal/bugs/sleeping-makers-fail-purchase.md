# sleeping-makers-fail-purchase: an order that ran out of time says that nothing in the book can be traded

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::an_order_that_sleeping_makers_have_used_up_says_whether_rows_are_left`
- **Found by:** a model that tested the market

The four best asks were live quotes whose makers had just gone to sleep. Each cost the order 6 s, and after 15 s it ended with `no_match`, although a standing offer was within its limit.
An order that had passed over 24 rows did the same. If it had made a swap before, its receipt did not say why it had stopped.

An order now looks for its next row before it checks those bounds. If there is one, it is refused with `busy` and says to order again, or its receipt says that it left the rest of the book
(`an_order_that_gives_up_after_a_fill_says_that_it_left_rows_untried`). The failed rows are hidden, so the next order gets further. The look costs up to 1.5 s.

## What is left

The first order [still trades nothing](sleeping-makers-use-up-first-order.md) if three silent makers have the best rows.

An order also gets `busy` if over 24 offers within its limit are taken and no other is left. It tries those last, since only the providers' word speaks against them. The next order gets further, and in the end `no_match`.
