# credit-counts-coin-that-no-sweep-moves: a credited deposit can never be swept

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_sweep_moves_coin_that_came_to_a_token_address_beside_a_transfer`
- **Found by:** a model that tested 0.7.0

A customer paid 1 coin to the key of her KST address, in a transaction that also paid someone KST. The row was `final`, and no sweep, migration or merge would move it.

**Cause.** The wallet freed no coin on a token key whose transaction had any payload, since a fork might give that output tokens.

**Fix.** It frees such coin once the transaction is final. That covers invalid payloads too.
