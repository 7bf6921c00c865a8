# pending-misfits-after-undone-cancellation: after a fork, `pending` does not fit the open items

- **State:** open
- **Test:** `crates/wallet/tests/trading/random_payments.rs::pending_fits_the_items_after_a_fork_undoes_one_of_two_cancellations`
- **Found by:** the wallet's random tests, on fresh seeds

A wallet paid, made an offer, cancelled twice and paid again. After a reorganisation, the test's check of the balance against the open items failed, with all of the coin `waiting`.

The same moves fail in the same way on 0.6.0. The cause is not traced, and it may be of a kind with [a cancellation that is never sent](pending-counts-unsent-cancellation.md).
