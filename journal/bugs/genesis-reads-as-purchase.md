# genesis-reads-as-purchase: The issuer's history calls the genesis a purchase

- **State:** fixed
- **Test:** `tests/launch/older_coin.rs::a_restore_counts_and_trades_coin_from_before_the_genesis`
- **Found by:** a model that upgraded an issuer's wallet after its own change; no release had it

The item of the token's supply went from `receive` to `buy`, at a price of 0.

**Cause.** The wallet [now finds](../older-coin.md) the deposit that paid for the genesis, and took whatever spends its coin and brings tokens for a purchase.

**Fix.** The genesis transaction is always a receipt.
