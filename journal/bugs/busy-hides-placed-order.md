# busy-hides-placed-order: `busy` says that nothing was signed before the key is looked up

- **State:** fixed
- **Test:** `crates/node/src/market/under_way.rs::orders_past_the_limit_are_refused_until_one_ends`
- **Found by:** a model that read the code

With the most market orders at work, the repeat of an order that had traded got `busy`. The manual's answer to that is to order again.

**Cause.** The bound on orders at work comes before the wallet is asked.

**Fix.** An order with a key gets `in_progress` there, whose answer is to repeat the key. Looking the key up first would wait for the wallet and its search, so any number of orders could pile up before the bound.
