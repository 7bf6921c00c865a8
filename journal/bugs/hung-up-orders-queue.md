# hung-up-orders-queue: market orders whose clients had hung up queued without limit

- **State:** fixed
- **Test:** `crates/node/src/market/under_way.rs::orders_past_the_limit_are_refused_until_one_ends`
- **Found by:** a model that tested the API

The queue counted on the API's 512 connections to bound it, but an order goes on after its connection has closed. This was read from the code, and not
shown on a running node.

Each order now holds one of 512 slots until it ends, whatever its client does. Past that the node answers 503 `busy`, and places nothing.
