# parents-block-makes-bump-stale: A block with a payment's parent makes the signed bump stale

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_block_with_only_its_parent_leaves_a_signed_bump_or_cancellation_valid`
- **Found by:** a model that tested the wallet

A watch-only wallet's bump was at its signer when a block took only the payment's cheap parent. The signed bump got `stale_psbt`, though the full node would take it. A cancellation fared the same.

**Cause.** The check planned the amendment anew at its named rate, which no longer included what it pays for the parent.

**Fix.** Nothing is planned anew. The check asks only whether the item can still be bumped or cancelled. That the transaction evicts nothing more than it was priced for was checked already.
