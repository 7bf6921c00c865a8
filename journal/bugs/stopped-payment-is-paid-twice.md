# stopped-payment-is-paid-twice: after a fork the wallet resent a stopped payment that had been ordered anew

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_payment_that_has_read_cancelled_is_never_sent_again_and_can_be_cancelled`, `crates/wallet/tests/trading/cancelling.rs::a_purchase_that_has_read_conflicted_is_not_sent_again`
- **Found by:** a model that followed up leads

A fork revived every dead transaction, and the wallet sent all that had no newer rival.

An item that has read `cancelled` or `conflicted` is now never sent or listed again, also as an ancestor. That follows from the saved events, so it holds for old files.
A revived item reads `reorged`, says why, counts in no balance and can be cancelled. The node cancels a revived live swap by itself.
This also closes the lead about a `conflicted` purchase that came back after its buyer had bought elsewhere. Others who hold a copy can still have it mined before a cancellation is.

The case passes, with and without its trigger.
