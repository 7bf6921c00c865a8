# news-hides-undone-sale: the news says nothing when a fork undoes a sale

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_sale_that_a_fork_undoes_is_told_whoever_has_cancelled`
- **Found by:** a model that tested 0.7.0

A fork had the buyer's or the seller's cancellation in place of a sale. The owner's last notice stayed "Sold".

**Cause.** Only the state `reorged` counted as undone.

**Fix.** [The phase of each item](../news-by-phases.md) decides, whatever state it has after the fork. A failed payment that a fork mines at once had no notice either, and has one now.
