# slow-maker-lets-rest-cross: a maker's short silence makes a limit order list across the book

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_across_a_maker_that_has_missed_a_call`
- **Found by:** a model that tested the market

With the best ask's maker paused for 12 s, the order bid 50% over that ask.

**Cause.** The rest was compared with the rows that this node shows, and the order had just hidden that maker.

**Fix.** Every listing is compared with [the book that others can trade on](../crossing.md).

**Cost.** A dead maker's quote holds back a crossing listing until its sheet ends, within 12 blocks, unless crossing is allowed.
