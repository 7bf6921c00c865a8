# unreadable-block-stalls-restore: one old block that a full node could not read stalled every restore

- **State:** fixed
- **Test:** `crates/provider/src/index/tests.rs::a_block_that_the_full_node_keeps_failing_to_give_counts_as_pruned_until_it_comes`
- **Found by:** a model that tested the connectors

The index is built from the newest block down, and stopped at that block. The provider then answered no lookup that began lower, and gave no reason.
Now that totals wait for every provider, one such provider would have held back every restored wallet.

After 45 failures in a row the provider says that it is pruned up to that block, and goes on trying. Wallets pass it over, or name the gap, and come
back when it has the block. A shorter wait would let liars hide a payment during a brief fault. The older blocks stay unindexed meanwhile. This was
not run against a real full node.
