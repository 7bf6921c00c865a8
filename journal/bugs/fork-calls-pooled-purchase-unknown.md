# fork-calls-pooled-purchase-unknown: after a fork, a copy answered the key of a live purchase with `offer_unknown`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the clients

A buyer took an offer with a key, and was restored from its words. A fork put the offer's opening back in the mempool, with the purchase as its child. The repeat got `offer_unknown`, so the buyer took another lot, and both were mined.

**Cause.** The fix for [copy-calls-lost-purchase-placed](copy-calls-lost-purchase-placed.md) took an offer that the ledger lacked for one that could never be mined.

**Fix.** That fix is undone, so the key is refused.
