# orphaned-reward-stays-open: an orphaned mining reward stayed `reorged` for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_mining_reward_ends_with_its_block`
- **Found by:** a model that followed up leads

A transaction died only when an input was spent elsewhere. A coinbase or an MWEB payout now dies with its block, reads `conflicted`, and comes back if that block does.
Only the coinbase has a test.

The case passes, with and without its trigger.
