# limit-receipt-says-order-again: a limit order's reply says to order again what it has already bid for

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_reply_never_says_to_order_again_what_the_order_makes_up_for`
- **Found by:** a model that tested the market

A client that did as the reply said bought twice.

**Cause.** Every order got a market order's advice on an undecided swap.

**Fix.** A limit order's reply says that the order makes up for the swap.
