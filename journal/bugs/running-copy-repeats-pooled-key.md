# running-copy-repeats-pooled-key: a wallet that had slept repeated a key whose order was in every mempool

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that checked a record of requests

A laptop slept. A copy that was restored from its words paid a rent with a key. The laptop woke, was given the same key, and paid again.

**Cause.** A wallet made one [survey](put-back-folder-forgets-an-unmined-order.md) of providers' mempools in each run, and none in the run that created it.

**Fix.** A new key begins the survey anew, unless another did so in the last 10 s. Later rounds give providers 5 s, also in a known copy, and keep what earlier ones listed. The page's keys begin none, since no other copy can have used them.

**The cost.** Such an order waits for the slowest provider that the node hears, for up to 5 s. A busy bot calls each provider every 10 s.

**What is left.** [Those 10 s](two-copies-at-once-repeat-a-key.md).
