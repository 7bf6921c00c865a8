# psbt-spends-removed-deposit: a signed payment is placed though a reorganisation has removed its coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_psbt_is_stale_only_while_a_reorganisation_has_removed_its_coin`
- **Found by:** a model, with that test

The check of a returned PSBT refused only coins that the balance had as waiting, and a removed deposit can be in no line at all. A wallet with a seed would not have paid from it.
Each of the wallet's inputs must now be among its free coins. No release had the bug.
