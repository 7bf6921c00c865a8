# pending-misfits-after-undone-cancellation: after a fork, `pending` does not fit the open items

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::pending_fits_the_items_after_a_fork_undoes_one_of_two_cancellations`
- **Found by:** the wallet's random tests, on fresh seeds

A wallet paid, made an offer, cancelled twice and paid again. After a reorganisation, the test's check of the balance against the open items failed, with all of the coin `waiting`.

The same moves fail in the same way on 0.6.0.

**Cause.** The offer's cancellation replaced its opening, and rested on the cancellation of the first payment. A block with that payment shut out both, so the wallet sent the opening again, and paid from its change.
The fork made the old cancellation possible again, and it took the opening back, although it could not be sent itself. The last payment then read `pending`, and was neither sent nor counted.

**Fix.** A transaction that a block has shut out since it was signed replaces nothing, also once a fork has removed that block.
