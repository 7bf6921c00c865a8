# second-dropped-transfer-cannot-be-cancelled: a restored wallet could not cancel the second of two token orders that a fork had dropped

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/dropped.rs::the_second_of_two_chained_transfers_can_be_cancelled_alone`
- **Found by:** a model that tested the fix for [restored-payment-cannot-be-cancelled](restored-payment-cannot-be-cancelled.md)

`cancel` got `unsafe`, and the order was then mined.

**Cause.** Its input was the first order's change, which was in no ledger and which no replay had shown. The cancellation counted no tokens on it, and the check before signing refused that.

**Fix.** It takes the amount that the first order's payload names. The same check replays that order, and so refuses a false claim.
