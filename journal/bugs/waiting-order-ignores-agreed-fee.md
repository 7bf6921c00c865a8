# waiting-order-ignores-agreed-fee: a watch-only order pays more than was agreed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_waiting_order_is_previewed_as_it_is_and_held_to_what_was_agreed`
- **Found by:** a model that tested the wallet

A dry run with a waiting order's key showed a fee of 290, and the order gave the old PSBT, which paid 290,000.

**Cause.** The dry run planned anew, and the repeat ignored `agreed`.

**Fix.** Both use the waiting order's figures.
