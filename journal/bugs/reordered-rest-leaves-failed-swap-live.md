# reordered-rest-leaves-failed-swap-live: when an order's second swap fails, ordering that part again can buy it twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::an_order_anew_shuts_out_a_failed_transaction_whose_coin_no_key_names`
- **Found by:** a model that checked a record of clients' calls

The second swap of a market order was outbid, and its owner ordered that part again. A fork of one block mined both.

**Cause.** A new order looked only for the coins that failed orders' keys name. A later swap is on the next coin of its key's line.

**Fix.** It takes any free coin of a failed transaction that a fork could bring back. That covers orders with no key too.
