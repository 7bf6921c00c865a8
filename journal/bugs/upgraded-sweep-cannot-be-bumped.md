# upgraded-sweep-cannot-be-bumped: the refusal to bump a sweep of release 5b2e521 did not say what to do

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/replacing.rs::only_a_sweep_pays_a_higher_fee_out_of_its_amount`
- **Found by:** a model that tested the wallet

That release did not record which payments were sweeps, and an exact payment with no change looks the same, so the fee can't safely come out of the amount.
A bump that lacks coin now says to cancel the item and order it again.

The case passes, with and without its trigger.
