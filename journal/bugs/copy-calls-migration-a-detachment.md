# copy-calls-migration-a-detachment: a copy listed a sound migration as `detach`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::a_copy_takes_no_migration_of_tokens_and_plain_coin_for_a_detachment`
- **Found by:** a model that tested the operators' tools and shops

One copy migrated a token output and plain coin that lay on a token key. Another listed that as a final `detach`. The amounts were right.

**Cause.** The plain input made the wallet keep a proof of detachment, and the history paired that proof with the input that had tokens.

**Fix.** An input whose tokens the ledger has moved never counts as detached.
