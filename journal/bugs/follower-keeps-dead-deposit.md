# follower-keeps-dead-deposit: a deposit whose parent has lost stays `reorged` unless this copy has spent it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_copy_that_sends_nothing_ends_a_deposit_whose_parent_has_lost_and_what_spent_it`
- **Found by:** a model that checked the record of a load

The wallet asked for a removed deposit's ancestors only after providers had refused what spends it. An unspent deposit has no such refusal, and a copy that only follows the wallet sends nothing.

The wallet now also asks about any removed transaction with another party's inputs that is still unmined six blocks after the fork. It asks each provider once after each start, and again after a further fork.
Providers thereby learn which transaction it is, even a token deposit that no search had named.
