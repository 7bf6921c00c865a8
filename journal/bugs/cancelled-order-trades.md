# cancelled-order-trades: a limit order traded after it had read `cancelled`

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_does_not_read_as_over_while_a_taker_has_its_promise`
- **Found by:** a model that tried to lose money with limit orders

A maker stands by a share for up to 15 s after its quote has ended. The cancellation's reply waited for that, but the order's item and its event did not, and an expiry has no reply.
A program that ordered anew at `cancelled` could thus trade twice. The order now reads `cancelling` until each share is used or has lapsed.
