# bumped-last-part-reads-unpaid: a copy calls a list's last payees unpaid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_last_part_whose_higher_fee_has_used_up_its_change_is_still_a_part`
- **Found by:** a model that tested the wallet

A higher fee used up the change of a list's last part. A restored copy said that this transaction had spent the coin for the payees whom it paid.

**Cause.** A part was known only by its change.

**Fix.** A part is known by its tag, and its change only leads to the next one.
