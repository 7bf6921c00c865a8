# paused-limit-order-has-no-banner: the passphrase for another order set a paused limit order trading

- **State:** fixed
- **Test:** `tests/page/limit-orders.js`, and `crates/market/tests/market/trading/limit_orders.rs::a_rest_that_would_cross_a_row_waits_and_says_why`
- **Found by:** a model that used the page

**Cause.** The page asked the node only for its open quotes, to learn what an unlock would set trading. A limit order that had not yet listed its rest has none.

**Fix.** The same reply names the limit orders that have work left. The page shows a banner for each while the wallet is locked, and unlocks for another order alone. An order that needs a lasting unlock says that they will go on.
