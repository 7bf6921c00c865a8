# limit-order-passes-daily-fees-swap-after-swap: a trade token's limit order goes on past its daily fees

- **State:** fixed
- **Test:** `tests/market/bounds.rs::a_limit_order_stays_held_by_the_days_fees_after_a_restart`
- **Found by:** a tester who tried to break a fix

A trade token added `rest` to an order. Once the reply had said that the daily fees held it, the node went on by itself and signed 30 swaps, for 84 times that sum.

**Cause.** The wallet did not save whose order it was, so a resumed limit order had no warrant.

**Fix.** The token's daily fees are [saved with the order](../authority.md#bounds), and hold each later swap and listing. The same order now makes 1 swap. With daily fees of 70,000 it makes 25, for 70,129.
A revocation still leaves a placed order at work, within those fees.
