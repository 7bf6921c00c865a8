# missed-rival-leaves-deposit-open: a payment stays pending although the new chain has replaced an ancestor of its deposit

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_though_the_rival_of_its_deposits_parent_lies_far_below_the_deposit`, `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_once_a_second_fork_has_replaced_the_grandparent_of_its_deposit`
- **Found by:** a model that tested the wallet

This was the rest of [K16](K16.md), in two cases.

A deep fork mined the rival over 16 blocks below the deposit, and the wallet searched again from only 16 blocks below it. The wallet now saves the height of each fork, in a new record,
and searches from the lowest fork since the deposit was mined. Forks that release 7457b59 saw have no such record, and keep the 16 blocks.

One fork removed the deposit and its parent, and another mined a rival of the grandparent. A provider that had shown any ancestor was not asked again
until a restart. It is now asked again once the tip at which it answered is replaced.
