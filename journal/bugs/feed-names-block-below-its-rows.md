# feed-names-block-below-its-rows: a reply of the feed names a block that lacks its rows

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_standby_that_catches_up_calls_a_deposit_final_only_with_its_amount`
- **Found by:** a model that tested 0.7.0

A standby that caught up named block 542, and listed rows of blocks up to 779. The audit's `credited_deposits_are_buried` had been loosened to allow that.

**Cause.** The reply named the history's block, which is held back during a catch-up. The rows are not.

**Fix.** The reply names the block that the wallet has followed the chain to, and the audit's rule is strict again.
