# revived-item-outlives-its-ancestor: An item that a fork has revived stays `reorged`, though the fork has replaced its ancestor

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_purchase_that_a_fork_has_revived_ends_if_that_fork_has_replaced_its_ancestor`
- **Found by:** a model that checked the record of a load, and one that traced that lead

A purchase lost its race and read `conflicted`. A fork removed the winner, and also replaced the transaction that had opened the offer. The purchase could never be mined, and yet read `reorged` for good. In one load such an item kept a cancelled order under way for 54 blocks.

**Cause.** The wallet looked for a transaction's ancestors only if providers refused it, or if it had been mined. An item that has ended or is being cancelled is not sent, and so is never refused.

**Fix.** The wallet looks for the ancestors of every transaction that is still open six blocks after a fork.

**Cost.** Providers learn which transactions such an item spends.
