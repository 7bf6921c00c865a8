# migration-refuses-its-previews-key: A migration of uncounted coin always refuses its own preview's key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::a_migration_takes_its_previews_key_and_plain_coin_on_any_chain`
- **Found by:** a model that tested the operators' tools

**Cause.** A key's coin was looked for only among the counted outputs, and a migration may spend nothing else.

**Fix.** The uncounted ones count as free for a key.
