# copy-calls-lost-purchase-placed: a copy refused the key of a purchase that a rival had won

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_does_not_call_a_purchase_placed_once_its_offer_has_gone_to_another`
- **Found by:** a model that tested the fixes for keys

A copy saw a keyed `take` in a mempool. A block then gave the offer to a rival, but the repeat still got `key_used_elsewhere`, which said that the purchase might yet be mined.

**Cause.** A provider lists only the wallet's own inputs, and the rival had spent none of those.

**Fix.** The repeat names the offer. If the ledger lacks that, the lists don't count for its key. The repeat waits for the search like any new key, and then gets `key_used_elsewhere` if the purchase was mined, and `offer_unknown` if not. It can sign nothing.

**What is left.** Another order with that key is still refused. So is the repeat if the seller spent the output with other software and so detached its tokens, since the ledger then keeps the entry.
