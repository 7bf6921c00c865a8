# late-restore-gives-a-sale-no-tokens: during a restore, a sale can read as moving no tokens

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::a_restore_does_not_say_that_a_sale_which_a_fork_has_removed_moved_no_tokens`
- **Found by:** the wallet's random tests, on two fresh seeds

A restored wallet that was still searching listed a mined sale with `tokens: 0`, although it had moved some. The history said that it was incomplete, and the KST total was right.

**Cause.** A fork had removed the sale, and the history was still held on the old chain. With no replay to go by, the wallet asks the ledger: a transfer whose input still has its entry was invalid, and took nothing.
That holds only for a transfer on the ledger's own chain. Here the entry was back because of the fork.

**Fix.** The amount is unknown unless the ledger's chain holds the transfer.

**The wrong guess** was that the wallet had yet to find the sale's token input. It had that input.
