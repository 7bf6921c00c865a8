# trade-token-queues-orders-without-bound: a trade token's abandoned orders queue without bound

- **State:** fixed
- **Test:** `tests/market/revoking.rs::orders_that_wait_for_a_maker_or_for_their_turn_end_with_their_token`, `tests/market/revoking.rs::a_tokens_orders_that_wait_for_their_turn_go_with_their_callers`
- **Found by:** a tester of 0.7.0

A bot that retried and hung up took the node from 7 MB to 860 MB in 15 s.

**Cause.** Each order waited for its turn in a task that outlived its caller.

**Fixed.** It waits in its request, and only the order at work outlives a hang-up. The same load now takes the node from 8 MB to 15 MB.
