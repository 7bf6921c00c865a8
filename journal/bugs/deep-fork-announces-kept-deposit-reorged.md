# deep-fork-announces-kept-deposit-reorged: after a deep fork a deposit that the new chain holds is announced as `reorged`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_payment_that_the_new_chain_holds_has_no_event_though_the_wallet_saw_none_of_its_blocks`
- **Found by:** a model that tested the fixes to the wallet's figures

After forks of 20, 21 and 40 blocks on `litecoind`, deposits of KST and coin that the new chain's first block held got a `reorged` event, and then `final` again. Depths of 3 and 10 passed.

A node may take that many blocks by a run's proof, which places none of the wallet's transactions. The wallet called each one `reorged` before it had looked for it on the new chain.

The history now stays at the old chain's tip, with its confirmed items as they were, until the search has passed the new blocks. The `reorganisation` event and the balance don't wait.
If a transaction is still missing when the search's front arrives, which one provider is enough for, the history leaves the old chain at once, so slow liars can't keep a removed deposit `final`.
[A later fix](slow-search-announces-kept-deposit-reorged.md) covers slow providers, rescans and restores.

It costs time: after such a fork, or one while the node was off, a removed deposit's `reorged` event and all signing wait for that search. Calls for the history wait for it briefly too.

Two simpler cures were rejected. Putting off only the event would strand a client that had read `reorged` in the history. Keeping the states in a history of the new chain would mix two forks.

On `litecoind`, forks of 21 and 40 blocks failed before and pass now, also when the fork removes a third deposit.
