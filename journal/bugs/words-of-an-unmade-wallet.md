# words-of-an-unmade-wallet: `/words` gives the words of a wallet that other routes call missing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_wallet_is_made_or_replaced_exactly_if_the_reply_says_so_and_no_keys_are_lost`
- **Found by:** a model that tested disk faults

Making a wallet ended in `outcome_unknown`. `/words` then gave words, although a second try replaced that wallet. An owner could have written down the wrong ones.

**Cause.** The words of a wallet that can't be opened are read from the journal's first batch. That also found a batch which had never been acknowledged.

**Fix.** A node that has no wallet gives no words.
