# kept-deposit-reorged-after-restart: a deposit that both chains hold is announced as `reorged` if the node was off during the fork

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::a_payment_that_the_new_chain_holds_has_no_event_though_the_wallet_saw_none_of_its_blocks`
- **Found by:** a model that tested the fixes to payments

The deposit got a `reorged` event, and then `confirmed` or `final`, in 4 of 4 runs. The cause is not traced. It is probably that of [deep-fork-announces-kept-deposit-reorged](deep-fork-announces-kept-deposit-reorged.md), whose test it shares.
