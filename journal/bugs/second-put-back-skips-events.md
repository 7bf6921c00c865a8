# second-put-back-skips-events: a copy that is put back twice soon after a restore reuses its event numbers

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::two_copies_of_a_wallet_that_was_just_restored_share_no_event_number`
- **Found by:** a model that tested the fixes

New numbers come from the clock, but lie at least a fixed step above the old ones. For 68 minutes after a restore that step won, so every copy of one folder got the same numbers, and a resumed stream missed 3 of 12 deposits.
The step now depends on the time too.
