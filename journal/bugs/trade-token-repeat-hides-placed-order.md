# trade-token-repeat-hides-placed-order: a trade token's repeat of a placed order is refused

- **State:** fixed
- **Test:** `tests/market/bounds.rs::the_repeat_of_an_order_that_has_passed_the_days_fees_gives_that_order`
- **Found by:** a tester of 0.7.0

An order passed the day's fees, and its repeat got 403 although the swap was mined.

**Cause.** The bounds were weighed before anything looked at the key.

**Fixed.** They are weighed on the path of the order, once the key has been found to be new. The script that showed the bug went on to a new order past the sum, which is rightly refused, so it needs [a patch](../attempts/trade-token-repeat-hides-placed-order.patch).
