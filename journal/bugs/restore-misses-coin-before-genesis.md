# restore-misses-coin-before-genesis: A restore gives a total that lacks coin from before the genesis

- **State:** fixed
- **Test:** `tests/launch/older_coin.rs::a_restore_counts_and_trades_coin_from_before_the_genesis`, `crates/wallet/tests/trading/figures/older.rs::a_restore_counts_coin_from_before_the_genesis_and_can_spend_it`
- **Found by:** a model that followed up leads

Some words' first BIP86 address got 5 coins before the token's genesis, and 1 after it. A restore beside honest providers gave a total of 1 coin.

**Cause.** The search and the providers' index began at the genesis.

**Fix.** Both [now begin where taproot did](../older-coin.md). Liars could [at first still hide such coin](K7.md).
