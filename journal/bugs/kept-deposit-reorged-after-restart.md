# kept-deposit-reorged-after-restart: a deposit that both chains hold is announced as `reorged` if the node was off during the fork

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_fork_while_the_node_was_off_has_no_event_for_what_the_new_chain_holds`
- **Found by:** a model that tested the fixes to payments

The deposit got a `reorged` event, and then `confirmed` or `final`, in 4 of 4 runs.

After each start the wallet holds its history at the fork until it has compared its transactions with the ledger. It announced the states at that block before it made the comparison, which ended the hold at once.
It now announces them afterwards. A node that was off for longer also met [deep-fork-announces-kept-deposit-reorged](deep-fork-announces-kept-deposit-reorged.md).

On `litecoind`, forks of 2 and 21 blocks, and one of 3 with 60 more blocks on top, failed before and pass now.
