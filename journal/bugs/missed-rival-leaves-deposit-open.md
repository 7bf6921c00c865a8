# missed-rival-leaves-deposit-open: a payment stays pending although the new chain has replaced an ancestor of its deposit

- **State:** open
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_payment_ends_though_the_rival_of_its_deposits_parent_lies_far_below_the_deposit`
- **Found by:** a model that tested the wallet

This is the rest of [K16](K16.md). The item says that providers lack its deposit, and counts in no balance.

A deep fork mines the rival over 16 blocks below the deposit. `Wallet::trace` searches again from 16 blocks below the deposit, and should begin at the fork.
The wallet does not save that height, and no fix has been tried.

A second case is fixed. One fork removed the deposit and its parent, and another mined a rival of the grandparent. A provider that had shown any ancestor was not asked again
until a restart. It is now asked again once the tip at which it answered is replaced, as
`a_payment_ends_once_a_second_fork_has_replaced_the_grandparent_of_its_deposit` shows.
