# copys-first-preview-is-refused: a restored wallet's first payment could cost more than its preview, and was refused

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_copys_first_preview_has_the_fee_of_its_order`
- **Found by:** a model that tested the clients

The preview chose the coin of the lost copy's rent. The order [waited for providers' lists](unkeyed-payment-replaces-lost-order.md), chose two other coins, and was refused for its fee.

**Fix.** A preview waits as an order with no key does, for up to 20 s until the copy's first survey ends.
