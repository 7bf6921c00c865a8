# bump-evicts-other-copys-payment: a copy's bump evicts another copy's payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/copies.rs::a_backup_replaces_no_payment_that_a_later_order_of_the_original_rests_on`
- **Found by:** a model that tested orders on the real programs

A backup had an unmined payment, from whose change the lost original had paid its rent. The backup's bump evicted the rent.

**Cause.** Providers checked only who spends a submission's own inputs.

**Fix.** They also check who spends the outputs of what it replaces. A submission names the descendants that the wallet knows, and the outputs that others may spend, so that no payee can keep a payment from being replaced. The format is the same. A provider looks at the last 128 outputs, where the change is, so that a long list needs no long submission.

Going by tags on the descendants needs no names, but would let a payee pin a payment with a tagged child. Asking providers before a bump would not cover the later resends, and would let a liar stop a cancellation.

Guarding the versions that a provider knows only by their tags was built too. It kept a copy from speeding up a list by its key, since that copy can't name the list's later parts. [A later fix](repeated-key-evicts-later-payments.md) guards them all the same.
