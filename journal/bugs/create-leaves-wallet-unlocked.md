# create-leaves-wallet-unlocked: a `wallet create` that fails late leaves the wallet unlocked

- **State:** fixed
- **Test:** `tests/market/seeds.rs::output_that_cannot_be_written_leaves_a_new_wallet_locked_and_fails_no_order`
- **Found by:** a model that tested the API

A new wallet was unlocked with no end, and the command's later call to lock it was skipped on any error or signal. The call that makes or restores a wallet now sets the end itself.

The case that first showed it passes, with its trigger and without.
