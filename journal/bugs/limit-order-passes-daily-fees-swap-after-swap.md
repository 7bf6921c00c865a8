# limit-order-passes-daily-fees-swap-after-swap: a trade token's limit order goes on past its daily fees

- **State:** open
- **Test:** `tests/open-bugs/tokens/limit-order-passes-daily-fees-swap-after-swap.py`
- **Found by:** a tester who tried to break a fix

A trade token added `rest` to an order. Once the reply had said that the daily fees held it, the node went on by itself and signed 30 swaps, for 84 times that sum.

**Cause.** The wallet does not save whose order it is, so a resumed limit order has no warrant.

**A fix to try.** Give the saved order a `max_fee` from the token's bounds.
