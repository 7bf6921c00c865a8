# recovery-is-credited-as-coin: a recovery's coin is credited to the customer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::the_coin_that_carries_recovered_tokens_is_no_deposit`
- **Found by:** a model that tested 0.7.0

After `reattach`, the feed had a `final` row with 0 tokens and the 330 units that the desk had paid to carry them. `credit.py` credited those as coin.

**Cause.** The feed read every transaction as a payment.

**Fix.** The output that a recovery names has no row, whoever has sent it.
