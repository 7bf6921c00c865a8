# copy-calls-lost-purchase-placed: a copy refuses the key of a purchase that a rival has won

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes for keys, and for market orders by one that tested the clients

A copy saw a keyed `take` or market order in a mempool. A block then gave the offer to a rival, but the repeat still gets `key_used_elsewhere`, which says that the purchase may yet be mined. The balance and the history are right.

**Cause.** A provider lists only the wallet's own inputs, and the rival has spent none of those.

**What failed.** The repeat of a `take` names the offer, so the lists were made not to count for its key if the ledger lacked that offer. But the ledger also lacks an offer whose opening [a fork has put back in the mempool](fork-calls-pooled-purchase-unknown.md).
That bug was worse, so the fix was undone. It had not covered market orders either.

**What was not tried.** Providers would have to list the other side's inputs too, and prove a mined rival for one. That is a change of the wire.

**Fix.** A provider's list no longer counts as proof that an order is placed. The key is undecided while its order is listed. After that it is free, and [bound to that order's coin](../idempotency-keys.md).
