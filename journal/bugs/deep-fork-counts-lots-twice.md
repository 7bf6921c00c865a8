# deep-fork-counts-lots-twice: after a deep fork, lots counted as both listed and unplaced

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::lots_that_a_fork_has_killed_do_not_rest_while_the_history_is_held`
- **Found by:** a model that checked a record of clients' calls

This was what remained of [deep-fork-counts-order-twice](deep-fork-counts-order-twice.md), which has its cause and its fix.
