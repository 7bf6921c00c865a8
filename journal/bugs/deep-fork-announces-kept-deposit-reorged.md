# deep-fork-announces-kept-deposit-reorged: after a deep fork a deposit that the new chain holds is announced as `reorged`

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::a_payment_that_the_new_chain_holds_has_no_event_though_the_wallet_saw_none_of_its_blocks`
- **Found by:** a model that tested the fixes to the wallet's figures

After forks of 20, 21 and 40 blocks on `litecoind`, deposits of KST and coin that the new chain's first block held got a `reorged` event, and then `final` again. Depths of 3 and 10 pass.

The cause on a real node is not traced. The wallet seems to follow the new tip without having observed its blocks, and the test shows the same event in that way. No fix has been tried.
