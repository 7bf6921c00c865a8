# ended-order-returns-if-cancel-loses: a limit order traded after a preview had said to order it again

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders.rs::an_order_that_a_cancellation_ends_stays_ended_if_that_loses`
- **Found by:** a model that checked a record of clients' calls

An order rested on a payment's change. The preview of that payment's cancellation said that it ends the order. The trader ordered again, the payment was mined after all, and 800 KST were bought in place of 400.

**Cause.** The wallet only warned, and relied on the coin being gone.

**Fix.** Signing stops the orders that the preview names.
