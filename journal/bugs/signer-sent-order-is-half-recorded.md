# signer-sent-order-is-half-recorded: an order that its signer sent loses its payees

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::an_order_that_its_signer_has_sent_is_recorded_like_any_other`
- **Found by:** a model that tested the wallet

A signer sent a list itself. The item had no payees, and after a fork `/signed` called the order discarded.

**Cause.** The transaction was adopted as another copy's, and `/signed` saved nothing.

**Fix.** The wallet records the order when it learns the transaction, and `/signed` saves the signatures.
