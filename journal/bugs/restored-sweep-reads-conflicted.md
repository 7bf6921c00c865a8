# restored-sweep-reads-conflicted: a restored wallet calls a paid `send all` conflicted

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::a_restored_wallets_sweep_keeps_its_item_if_a_fork_mines_its_other_version`
- **Found by:** a model that tested the wallet

A fork replaced a sweep with its bumped version, and a restored wallet gave that a new item.

**Cause.** Only the signing copy knew a sweep or went by a shared tag.

**Fix.** Every copy goes by the tag, and lets the amount differ between versions that have one payee and no change.
