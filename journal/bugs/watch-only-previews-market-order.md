# watch-only-previews-market-order: a watch-only wallet previews market orders that it then refuses

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_watch_only_wallet_previews_nothing_that_it_would_refuse`
- **Found by:** a model that checked its record of clients' requests

Each preview was 200, and its order 403.

**Cause.** A dry run skipped the check of the lock, which was also the only check for keys.

**Fix.** Planning a market order, a limit order, a quote or a ladder checks that the wallet has keys.
