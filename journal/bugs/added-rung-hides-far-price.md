# added-rung-hides-far-price: a ladder that gains a rung loses the warning for its best price

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/waits.rs::a_ladder_that_gains_a_rung_is_still_warned_of_its_best_price`
- **Found by:** a model that read the code

A ladder backed off from a bid of 900 to 800 beside an ask of 100, and its preview warned of that price. With a second bid of 90 it did not.

**Cause.** On each side, the preview weighed what backs off only if nothing was added.

**Fix.** It weighs both. Only what is added sets `far_price`, as before. A top-up is still weighed for the added amount, which is the stricter test: the book's price for more tokens is never better.
