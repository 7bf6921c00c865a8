# sweeps-key-stays-undecided: a sweep at a higher fee rate was told to wait for a block for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_sweep_and_a_merge_spend_their_keys_coin_at_any_fee_rate`
- **Found by:** a model that tested restored and copied wallets

The key of a sweep or a merge named a tiny coin. At a higher fee rate the order got `key_undecided`.

**Cause.** Both leave out coins that are not worth their fee, and took no account of the key.

**Fix.** A key names the largest input. A sweep, a merge and a split each take the key's coin.
