# revived-split-freezes-stock: a maker's own split held its coin for good after two forks

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/making.rs::a_split_of_the_stock_is_sent_again_once_a_fork_has_brought_its_deposit_back`
- **Found by:** a model that checked a record of requests

A node split a deposit for its quote. One fork replaced the deposit, and another brought it back. The split was never sent again, so the quote stayed paused and nothing was spendable.

**Cause.** An item that has read `conflicted` is given up, since its owner may have ordered it anew. It still holds its coins.

**Fix.** A conflict does not end a split of the stock, which nobody ordered and which pays only the wallet. A cancellation still does.
