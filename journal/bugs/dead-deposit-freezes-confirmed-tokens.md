# dead-deposit-freezes-confirmed-tokens: final tokens were frozen for good once a fork had killed a deposit's parent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::confirmed_tokens_come_free_of_a_deposit_that_providers_have_dropped`
- **Found by:** a model that tested the wallet

The wallet does not know a deposit's ancestors, so it never saw the deposit die. The cancellation looked one level up, spent change that descended from the deposit, and could not be repeated.

A removed deposit is now doubted while providers refuse what spends it. What rests on it counts in no balance, a cancellation leaves it out at any depth, and a cancellation that is
refused or doubted can be made again. See [what can still be mined](../what-can-be-mined.md).

The case passes, with and without its trigger.
