# kept-deposit-is-announced-reorged: a plain payment that the new chain also held was announced as `reorged`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_plain_payment_that_the_new_chain_also_holds_has_no_event`
- **Found by:** a model that tested the wallet

After a fork a plain transaction was placed again only when the search reached its new block, and read `reorged` until then.

A bundle proves the id of every transaction in its block. The replay now looks those up among the wallet's own, so one that it has already is placed
with the block, and no provider can hide it. That costs a lookup for each id. Blocks that come by a
run's proof have no such ids, and there the search still decides. The case passes, with and without its trigger.
