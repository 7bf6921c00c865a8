# restored-bumped-merge-reads-conflicted: after a restore, a merge of coin or a cancellation that had been bumped reads `conflicted`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::a_merge_or_a_cancellation_that_another_copy_has_sped_up_is_the_same_item_after_a_restore`
- **Found by:** a model that checked the record of a load

The fix of [restored-bumped-payment-reads-conflicted](restored-bumped-payment-reads-conflicted.md) matched versions by their payments, and left cancellations out. A merge of base coin has no output but its change.

Cancellations now count too, and a transaction with only change matches one that spends all its inputs and has only change. Another copy's cancellation of such a merge can't be told from a higher fee for it.
It reads as the merge, which moves the same coins to the same owner.
