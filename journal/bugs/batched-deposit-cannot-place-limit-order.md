# batched-deposit-cannot-place-limit-order: a trader funded by a large batch can't place a limit purchase

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::coin_from_a_batch_that_is_too_large_to_prove_can_place_a_limit_purchase`
- **Found by:** a model that tested the market

A wallet whose only coin came in a transaction with 250 outputs got "no quote can be posted", even when nothing would rest.

**Cause.** A listing needs an output with a short proof. A limit order's quote had no fee budget for the payment that makes one.

**Fix.** The quote's budget is the fee of that payment, if the wallet needs one. The preview shows it, and `max_fee` bounds it.

**Cost.** Such a wallet's first live rest costs one fee, and is listed a block later.
