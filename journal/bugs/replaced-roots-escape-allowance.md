# replaced-roots-escape-allowance: nobody paid for a root that was replaced before its tables came

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::a_provider_pays_for_a_root_that_it_has_replaced_before_it_answers`
- **Found by:** a model that tested the release, with a lying provider of its own

An answer was charged to those who had its root among their last eight when it came. Now the payers are settled when the call is made, and it sets aside the most that it can cost. In the case the node takes 23 MB, where it took 190.
