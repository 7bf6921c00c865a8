# dead-provider-lets-copy-replace-payment: a stopped provider's old list lets a copy replace a payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tried to break [a fix](false-list-frees-failed-orders-coin.md)

One provider of three had stopped. One copy paid from a failed order's coin, and another took that coin 12 s later, though both running providers listed it.

**Cause.** The stopped provider's last list still counted against every later one.

**Fix.** Only the lists of the present round count, once it has any. That also holds for the majority that a split or a merge goes by.
