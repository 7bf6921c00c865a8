# page-cannot-order-in-an-unchecked-copy: the page placed no order in a restored wallet that could not check keys

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that read the code

A restored wallet takes no new key until it has [looked for other copies' orders](put-back-folder-forgets-an-unmined-order.md). It can't while every provider has pruned blocks that it needs, or forbids `getrawmempool`.
The page sends a key with each order, so it could not trade at all.

The page's keys now begin with the random name of the node's run. No other copy can have used such a key, so its order goes on if the search can't end, at once beside pruned providers and otherwise after 20 s. After a restart the same key is checked like any other.

To send the order again without a key would have needed no change in the node, but a lost reply could then pay twice.

**Since then.** The page uses [keys that the chain enforces](../idempotency-keys.md), which wait for no provider.
