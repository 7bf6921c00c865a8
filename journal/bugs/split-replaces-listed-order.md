# split-replaces-listed-order: a split or a merge in a restored wallet replaced the lost copy's payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the clients

A rent with a key waited in the mempool, and the wallet was restored. `outputs split` waited for the providers' lists, and then spent the rent's coin because it was the largest. `outputs merge` took it too.

**Cause.** Only the choice of a payment's coins looked at whether an output was promised elsewhere.

**Fix.** A split or a merge takes such an output only if the order names it.

**The cost.** A liar that lists all of a wallet's outputs makes its owner name them.
