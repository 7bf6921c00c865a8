# put-back-folder-forgets-a-quotes-key: an older data folder posts a keyed quote again that has been filled

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_once_its_quote_has_a_fill`, `crates/wallet/tests/trading/repeats.rs::a_maker_signs_only_with_its_tag_and_a_taker_signs_no_time_lock_in_its_place`
- **Found by:** a model that fixed the wallet

A live quote is no transaction, and its fills did not have its key's [tag](put-back-folder-forgets-a-key.md). An older copy of the wallet took the repeat for a new quote, and could sell the amount twice.

The maker's share now names the tag for one of its inputs, and the maker signs no swap without it. A copy that finds a fill in a block or a mempool refuses the key. A quote that has had no fill is posted again, and so trades once.

**The cost.** A firm has a new field. Observers can tell that a fill's quote had a key, and a quote with a new key waits for the [survey](put-back-folder-forgets-an-unmined-order.md) as other orders do.

**What it can't see** is a quote that was withdrawn with no fill, or that a second copy of the wallet is still serving. Neither leaves a transaction.
