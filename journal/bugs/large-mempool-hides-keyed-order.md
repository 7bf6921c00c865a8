# large-mempool-hides-keyed-order: a full mempool makes a disk image pay a key twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested outside systems

With 200,000 transactions in the mempool, a disk image signed a bare key again after 5 s, though the provider held the first order.

**Cause.** The survey took 5 s without a list for an unused key, even if no provider at all had answered.

**Fix.** A survey never ends before some provider has shown its mempool. It also waits a further minute for each provider whose call for its first list of this run is still open. An image loses its orders before it starts, so the first list is the one that matters,
and a liar gets that minute only once. A provider keeps the call open while its full node loads a saved mempool.

Reading the mempool in the background was weighed, but it only shortens the window. A new answer that says "still reading" would tell no more than the open call does.

**Cost.** A hung or lying provider can have new bare keys refused for a minute, once in each run. With no provider that shows its mempool, only previews' keys work.
A dissenter that shows no mempool also has bare keys refused while it holds the node below the other providers' tip. Their lists can't count then, since the held block may have the order.
