# key-shared-with-market-order: a key that a market order was working with also served a payment

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/orders.rs::no_other_order_can_take_the_key_of_one_that_is_at_work`
- **Found by:** a model that tested the API

The wallet learnt of a market order's key only with its first fill. Each turn now tells it the keys of all orders at work, and it refuses those to any
other request. An order that ends with no fill frees its key. The case passes, with its trigger and without.
