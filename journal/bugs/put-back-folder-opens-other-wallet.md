# put-back-folder-opens-other-wallet: a copy that is put back over a replaced wallet is ignored

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_copy_that_is_put_back_over_a_replaced_wallet_opens_and_a_mirror_opens_the_successor`, `crates/store/tests/journal_copies.rs::a_copy_that_is_put_back_over_a_replaced_journal_is_noticed`
- **Found by:** a model that tested the fixes to saved data

A copy was put back over a folder in which `wallet extension` had been tried twice. The node opened the empty wallet, and confirmed 0 KST for 1,000 with no notice. The copy's files were intact.

The newest whole chain of batches won, and nothing looked at earlier segments. A replacement removes those, so another wallet in them has been copied in since. That wallet now opens, and the other's files are kept as `.orphan` and named by `wallet info`.

The replaced wallet itself is the exception. A copy of the folder that is brought up to date with `cp` holds it beside its successor, in the same bytes as if it had been put back. The successor opens then, with the same notice.

This rule has since been [replaced](../two-journals.md).
