# K15: a taker can evade a maker's least fee rate with a cheap parent

- **State:** open
- **Test:** `crates/wallet/tests/trading/claims.rs::a_taker_cannot_evade_the_least_fee_rate_with_a_cheap_parent`
- **Found by:** a model that read the project's journal and docs

The maker checks the swap's own rate. Miners weigh it with its unconfirmed ancestors, which the taker need not show, and whose fees a lite node can't
see. The swap then lingers, and the taker can back out if the price moves.

A fix needs providers to report each coin's unconfirmed ancestors and their fees, which is a new call to their full nodes. It was not tried. One lying
provider would defeat it, as in [N25](N25.md). The maker never trades at another price than it quoted.
