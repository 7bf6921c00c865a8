# pruned-backup-counts-tokens-twice: a restored backup counted tokens that had moved in pruned blocks twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_backups_payment_whose_tokens_have_moved_in_pruned_blocks_does_not_count_them_again`
- **Found by:** a model that tried to lose money with restored wallets

A backup held an unmined payment, of which another version was mined in a block that providers then pruned. The wallet gave a total of 923 KST, and 923 more as `pending`.

**Cause.** The payment still led, though the ledger no longer had its token input.

**Fix.** The token outputs of such a transaction count only if the ledger has them.
