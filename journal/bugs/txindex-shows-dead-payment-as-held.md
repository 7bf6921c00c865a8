# txindex-shows-dead-payment-as-held: with `txindex=1`, an honest provider shows a dead payment as unmined

- **State:** fixed
- **Test:** `tests/launch/shops.rs::a_provider_with_txindex_does_not_hold_a_payment_that_has_left_its_mempool`
- **Found by:** a model that tested outside systems

`kestrel unmined` said that a provider held a payment whose coin had been spent 11 blocks earlier.

**Cause.** `getrawtransaction` falls back on the index, which has mined transactions and those of abandoned blocks.

**Fix.** The provider first asks `getmempoolentry`. Its other uses of `getrawtransaction` take their txids from the mempool's list, or want a mined parent too.

**Cost.** A provider whose full node forbids `getmempoolentry` no longer answers this question.
