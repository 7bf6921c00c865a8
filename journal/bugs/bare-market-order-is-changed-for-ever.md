# bare-market-order-is-changed-for-ever: a market order with a bare key got `changed` in every round, or was half filled

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_bare_key_changes_no_orders_coins`
- **Found by:** a model that tried to break a fix

The order's fee passed the `max_fee` of its keyless preview.

It came from the rule that such an order spends the oldest coin, which [was undone](disk-image-pays-bare-key-twice.md#a-fix-that-was-undone).
