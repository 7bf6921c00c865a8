# far-coin-cannot-be-moved-in: Base coin on a far token key is "not counted until moved in", and no command moves it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::a_migration_takes_its_previews_key_and_plain_coin_on_any_chain`
- **Found by:** a model that tested the operators' tools

**Cause.** A migration took base coin only from base-coin keys, and a merge only from counted outputs.

**Fix.** A migration also takes what a merge would free: coin that a plain payment has sent to a token key.
