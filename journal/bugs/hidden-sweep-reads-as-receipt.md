# hidden-sweep-reads-as-receipt: another copy's sweep can read as a receipt while liars hide its deposit

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/hidden.rs::a_sweep_of_a_deposit_that_liars_hide_does_not_read_as_a_receipt`
- **Found by:** a model that judged the arguments

The wallet took an input with an unknown parent for a stranger's once most providers had been searched, unless the transaction paid a change address. A sweep to a receiving address has no change.

A plain transaction that pays only the wallet now has an unknown kind and amount until its block is [whole](../whole-blocks.md). With the rule for change, that covers every transaction that a copy of the wallet makes, and every sweep.
It costs the same wait for a deposit that has no change, such as a payer's whole balance.

[A later fix](hidden-batch-reads-as-receipt.md) makes every plain transaction wait.
