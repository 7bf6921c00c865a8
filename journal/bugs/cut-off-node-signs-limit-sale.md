# cut-off-node-signs-limit-sale: a node that hears no provider signs a limit sale's lots

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_while_no_provider_answers`
- **Found by:** a model that tested the market

Seven seconds into an outage the node signed four lots, far under a bid that it could no longer reach.

**Cause.** Only a plain offer and a taking waited for a provider.

**Fix.** A limit order lists its rest only once a current provider has answered, also when it goes on by itself. New quotes, ladders, resumed quotes and prices that are better for takers wait for a provider's new statement, as offers do.

**Cost.** Each of those orders takes one more round trip to the providers.
