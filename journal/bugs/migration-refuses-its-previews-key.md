# migration-refuses-its-previews-key: A migration of uncounted coin always refuses its own preview's key

- **State:** open
- **Test:** `tests/open-bugs/migration-refuses-its-previews-key.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** O8, K4, X4; docs/api.md's three steps for an order.
- **Steps:** Pay 0.3 coin to key 510, and `wallet rescan --more-keys 100`. Run `wallet migrate --dry-run`, then `--yes --key KEY` as it advises.
- **Got:** `key_undecided`: "preview the order anew". New previews and 14 more blocks change nothing. The same over HTTP in a watch-only wallet. The plain command works only because it silently retries with no key.
- **How often:** 3 of 3 runs. With no key it is placed.
- **Cause:** crates/wallet/src/key_coin.rs, `key_coin`, looks for the named coin in `Coins::outputs`, which lacks the `uncounted` ones that `for_migration` adds.
