# remake-drops-offers-end: a remade offer never ends

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/second_orders.rs::a_remade_offer_keeps_its_end_and_one_that_has_ended_is_not_remade`
- **Found by:** a model that tested the clients on the real programs

An offer was to end after a minute. `offer remake` listed its tokens with no end, and they were bought 12 blocks after it.

**Cause.** The replacement was planned with no end.

**Fix.** The wallet gives the replacement the old offer's end, so the page and programs get that too. It refuses once the end has passed. A wallet restored from words knows no ends, and its preview says that the new offer never expires.
