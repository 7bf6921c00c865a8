# K15: a taker can evade a maker's least fee rate with a cheap parent

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/ancestors.rs::a_taker_cannot_evade_the_least_fee_rate_with_a_cheap_parent`
- **Found by:** a model that read the project's journal and docs

The maker checked the swap's own rate. Miners weigh it with its unconfirmed ancestors, which the taker need not show, and whose fees a lite node can't
see. The swap then lingers, and the taker can back out if the price moves. The maker never trades at another price than it quoted.

Providers now say what the ancestors lack for the rate. The maker refuses a swap that does not make up for that, and an honest taker asks the same before it signs.
A taker that colludes with a provider can still evade the rate, for the reason in [N25](N25.md). [Asking about outputs](../outspends.md) has the design and the others that were weighed.
