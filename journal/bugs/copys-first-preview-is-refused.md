# copys-first-preview-is-refused: a restored wallet's first payment could cost more than its preview, and was refused

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_copy_answers_a_key_with_the_item_of_its_mined_order`
- **Found by:** a model that tested the clients

The preview chose the coin of the lost copy's rent. The order [waited for providers' lists](unkeyed-payment-replaces-lost-order.md), chose two other coins, and was refused for its fee.

**Fix.** A preview waits as an order with no key does, for up to 20 s until the copy's first survey ends.

**Since then.** Neither a preview nor an order with one of the [keys that the chain enforces](../idempotency-keys.md) asks for lists, so both choose the same coins.
