# put-back-folder-opens-other-wallet: a copy that is put back over a replaced wallet is ignored

- **State:** open
- **Test:** `crates/store/tests/journal_copies.rs::a_copy_that_is_put_back_over_a_replaced_journal_is_noticed`
- **Found by:** a model that tested the fixes to saved data

A copy was put back over a folder in which `wallet extension` had been tried twice. The node opened the empty wallet, and confirmed 0 KST for 1,000 with no notice. The copy's files were intact.

The newest whole chain of batches wins, and nothing notices that an earlier segment holds another wallet. No fix has been tried. `wallet info` could name an earlier first record that no `replaced-*.backup` accounts for.
