# refused-cancellation-unbalances-pending: `pending` and an item's fee disagree after a refused cancellation

- **State:** open
- **Test:** `crates/wallet/tests/trading/random_payments.rs::pending_fits_the_items_if_a_payment_of_a_removed_deposit_cannot_be_cancelled`
- **Found by:** the wallet's random tests, on a fresh seed

A payment spends all of a deposit that a fork has removed, and a full node that replaces nothing refuses its cancellation. The item reads `cancelling` with the payment's fee, and `pending` is 0.

The payment and the deposit cancel out, so the wallet may be right and the test's sum wrong: that counts no item which is `cancelling`. Nobody has settled it. Either way it fails a fresh run now and then.
