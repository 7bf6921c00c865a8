# gap-tokens-wait-for-a-block: tokens that came in pruned blocks can't be spent, and are said to wait for a block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::tokens_that_came_in_pruned_blocks_are_not_said_to_wait_for_a_block`
- **Found by:** a model that tested restored wallets on `litecoind`. a42652a4 has it too

A restored wallet finds its entries in the ledger, so its total is right. To spend one it needs the output's value, which is in a transaction that every provider has pruned.
`Coins` puts such an entry in `waiting`, and a refusal says that it waits for a block or a swap. Only a provider that has the block helps, and the refusal should say so.

**Fix.** Such tokens have a line of their own, `pruned`, which the refusal names. New wording alone would have left programs waiting for `waiting` to clear.
