# list-leaves-ended-order-running: a limit order goes on though a list's preview called it ended

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::a_payment_or_a_list_ends_the_limit_order_that_its_preview_calls_ended`
- **Found by:** a model that read the code

A limit order traded from the change of a swap, which providers then refused. `send-many` took that swap's coin, and its preview said to order again. The order and its quote kept running, and could trade if the swap was mined after all.

**Cause.** `sign_order` ended such orders for every action but a list.

**Fix.** All actions share that step.
