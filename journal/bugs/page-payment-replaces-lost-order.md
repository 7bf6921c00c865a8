# page-payment-replaces-lost-order: the page's first payment in a restored wallet replaced an unmined one

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes for keys

The first form of [another fix](page-cannot-order-in-an-unchecked-copy.md) let the page's keys skip the survey of providers' mempools. But the survey also tells which coins other copies' orders spend, so the page's payment took the same coin.

Such a key now starts the survey and waits for it like any other. Only the refusal is waived.

**Since then.** That wait went with the move to [keys that the chain enforces](../idempotency-keys.md), and the bug came back. A copy now asks for the lists once in each run, as soon as its search has caught up, and no order waits.
An order that comes before any answer falls under [a stated limit](unwaiting-order-replaces-lost-one.md).
