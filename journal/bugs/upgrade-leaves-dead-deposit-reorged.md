# upgrade-leaves-dead-deposit-reorged: after an upgrade, a dead deposit and the payment on it stay open for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_whose_deposit_a_fork_has_replaced_before_an_upgrade`
- **Found by:** a model that recorded a load, and one that reproduced it

Under release 7457b59 a fork replaced a deposit's parent, which lay 31 blocks below it. After the upgrade the deposit and a payment from it never became `conflicted`.

The wallet needs the height of the fork, to know how far to walk the abandoned blocks and from where to search for a rival. It took that from a record which only the new release wrote.
Without one it guessed 16 blocks, or took the height of a later fork.

That record is gone. Every release has saved each reorganisation, and the trail of block hashes that the wallet had before it. The highest block of that trail on today's chain now gives the height.
The walk also starts from the last block that held the transaction, and not from the highest.
