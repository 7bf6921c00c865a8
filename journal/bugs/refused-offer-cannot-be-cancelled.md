# refused-offer-cannot-be-cancelled: cancelling an offer whose opening was under the fee floor froze the wallet

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::an_offer_whose_opening_is_under_the_fee_floor_can_be_cancelled`, `crates/wallet/tests/trading/fees.rs::a_cancellation_that_providers_refuse_can_be_made_again`
- **Found by:** models that tested the wallet and the connectors

The cancellation was always a child of the opening, and so was refused with it. A doubtful opening is now replaced, and a child is signed too in case it is mined anyway.
A refused cancellation can be made again.

The case passes, with and without its trigger. A wallet that 7457b59 had frozen this way came free with one `cancel` after the upgrade.
