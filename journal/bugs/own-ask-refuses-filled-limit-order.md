# own-ask-refuses-filled-limit-order: the wallet's own ask got a limit order refused that the book fills whole

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::the_wallets_own_ask_holds_back_only_a_rest`
- **Found by:** a model that checked a record of clients' calls

A limit purchase that would have listed nothing got `crossed`.

**Cause.** An early check compared the order's whole amount with the wallet's listings.

**Fix.** That check is gone. The true rest is compared with them, in the preview and when it is listed.
