# dust-blocks-second-swap: a stranger's tiny payments made swaps fail, and payments dear

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::tiny_deposits_do_not_make_a_payment_dearer`
- **Found by:** a model that tested the API

Confirmed outputs were preferred if up to 700 of them added up. They are now preferred only if 12 do.

The case passes, with and without its trigger.
