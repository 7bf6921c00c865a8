# dry-run-drops-its-key: `--dry-run --key` ignores the key and gives a new one

- **State:** fixed
- **Test:** `tests/market/kinds.rs::a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed`
- **Found by:** a model that tested the wallet

A script that had lost a reply previewed its payment again with the key, ordered with the key in that preview, and paid twice.

**Cause.** Every command posted its preview without the key.

**Fix.** All commands preview through `Consent::preview`, which sends the key. The node gives any key back, also a bare one. `--dry-run --key` no longer needs `--yes`.
