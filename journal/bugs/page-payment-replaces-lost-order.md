# page-payment-replaces-lost-order: the page's first payment in a restored wallet replaced an unmined one

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::previews_name_different_coins_and_are_each_carried_out_once`
- **Found by:** a model that tested the fixes for keys

The first form of [another fix](page-cannot-order-in-an-unchecked-copy.md) let the page's keys skip the survey of providers' mempools. But the survey also tells which coins other copies' orders spend, so the page's payment took the same coin.

Such a key now starts the survey and waits for it like any other. Only the refusal is waived.

**Since then.** That wait was removed with the move to [keys that the chain enforces](../idempotency-keys.md), so this can happen again. It is part of [a stated limit](unwaiting-order-replaces-lost-one.md), which the wait narrowed and could not close.
