# put-back-folder-loses-to-new-wallet: a long-used folder that is put back loses to a new, empty wallet

- **State:** fixed
- **Test:** `crates/store/tests/journal_put_back.rs::a_folder_that_is_put_back_over_another_wallet_opens_whatever_their_ages`, `crates/store/tests/journal_put_back.rs::whatever_is_put_back_opens_whole_in_any_order_of_copies_and_folds`
- **Found by:** a model that tested the operators' tools

A folder with 1,000 KST and 20 starts behind it was copied over a new wallet's. The empty wallet opened.

**Cause.** The journal with the lower segment numbers was taken for the copy. A fold gives a used journal high numbers.

**Fix.** The markers decide, and without their evidence neither journal opens. See [the design](../two-journals.md).

A model that tried to break this fix found [undone-put-back-opens-wrong-wallet](undone-put-back-opens-wrong-wallet.md).
