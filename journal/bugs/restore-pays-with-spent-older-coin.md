# restore-pays-with-spent-older-coin: A restore pays with coin that was spent before the genesis

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::older_coin_is_not_spendable_before_providers_have_been_asked_for_its_spend`
- **Found by:** a model that tested the operator's tools; no release had it

Words held 5 coin, and had spent 60 before the genesis. While a slow provider was searched over those blocks, `spendable` read 37. A payment took a spent coin and ended `conflicted`, so its payee went unpaid.

**Cause.** [That search](../older-coin.md) proves all payments in one pass, and asks about their spends in the next. Signing waited for it only 5 s.

**Fix.** Such coin is `waiting`, and no order takes it, until most of the providers that answer have been asked about all that the wallet has found. Later blocks have the same rule. Later coin does not wait.
