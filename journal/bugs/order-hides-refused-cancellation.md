# order-hides-refused-cancellation: a limit order does not say that providers refuse its cancellation

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::an_order_says_that_providers_refuse_its_cancellation_for_as_long_as_they_do`
- **Found by:** a model that checked a record of clients' calls

In a fee spike, providers refused the cancellations of a sale's lots. The order read only "cancelling, nothing traded", and a buyer then took it all. Release 0.5.0 does the same.

**Cause.** Only the parts had the refusal, and the command and the page fold those away.

**Fix.** The order's item has the `refusal` of its first such part, which the command and the page show.
