# held-order-does-not-say-why: a limit order neither traded nor listed, and gave no reason

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_whose_coin_rests_on_a_refused_payment_says_what_it_waits_for`
- **Found by:** a model that checked a record of clients' calls

**Cause.** Only a failed try left a reason, and an order whose coin is not free makes no try.

**Fix.** `paused` is read from the order's coin too.
