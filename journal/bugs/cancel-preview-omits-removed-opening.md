# cancel-preview-omits-removed-opening: a cancellation's preview leaves out the fee of an opening that it brings back

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::the_preview_of_a_cancellation_counts_the_fee_of_an_opening_that_a_fork_has_removed`
- **Found by:** a model, in 2 of 12 random walks on `litecoind`

A fork had removed an offer's opening. A copy's preview of the cancellation gave a `total_fee` of 359, and the item then cost 2,615.

**Cause.** The preview counted the transactions that the wallet expected before the order. It expects another copy's removed opening only once that has a child.

**Fix.** The preview of any amendment also counts the item's transactions that the new one descends from.
