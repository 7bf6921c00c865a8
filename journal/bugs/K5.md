# K5: a restored wallet's token amounts turned unknown after each restart

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/restoring.rs::amounts_that_need_the_ledger_outlast_a_restart_a_far_lower_block_and_a_replay`
- **Found by:** a model that wrote the audit

A restored wallet works out its older amounts from its entries in the ledger, and had those only while the node was synced at its block.

A wallet that has found a token transaction by a search now saves the changes to its entries with its position. That replaces the copy that it kept in
memory while the node showed a lower block. Saving the amounts that it had worked out was the other option, but one that liars had caused would then
have stayed for good. It costs such a wallet about 200 bytes a swap.
