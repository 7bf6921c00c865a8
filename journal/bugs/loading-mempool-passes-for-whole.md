# loading-mempool-passes-for-whole: a provider shows a mempool that its full node has only partly loaded

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested Kestrel, from the code. It was not shown on real processes

A restored wallet asks providers for the tags in their mempools, so that it does not [repeat an unmined order](put-back-folder-forgets-an-unmined-order.md). A full node answers calls while it is still loading `mempool.dat`, so a provider could give a list that lacked the order, and the wallet could pay twice.

**Cause.** The provider did not ask whether the mempool was loaded.

**Fix.** It calls `getmempoolinfo` first, and gives no list while `loaded` is false. A full node that lacks or forbids that call is taken to be loaded, since it could otherwise never serve a restored wallet.

**Cost.** One more call for each reading of the mempool.
