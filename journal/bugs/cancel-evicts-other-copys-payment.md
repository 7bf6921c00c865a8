# cancel-evicts-other-copys-payment: a copy's cancellation evicts another copy's payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/copies.rs::a_backup_replaces_no_payment_that_a_later_order_of_the_original_rests_on`
- **Found by:** a model that tested the clients on the real programs

A backup cancelled an unmined payment, from whose change the lost original had paid its rent. The preview stopped nothing, and the rent was evicted.

**Cause.** Providers did not check the descendants of what a submission replaces.

**Fix.** That of [bump-evicts-other-copys-payment](bump-evicts-other-copys-payment.md), which holds for every replacement.
