# restored-bumped-payment-reads-conflicted: after a restore, a payment that had been bumped and paid read `conflicted`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::an_order_that_another_copy_has_sped_up_is_the_same_item_after_a_restore`
- **Found by:** a model that tested the wallet

A transaction that was not signed in this file always opened a new item. One that spends all of an item's inputs and makes the same payments now joins that item as soon as it is
learnt, so no event says `conflicted` in between. That covers payments, sweeps, purchases of offers and openings.

The case passes, with and without its trigger.
