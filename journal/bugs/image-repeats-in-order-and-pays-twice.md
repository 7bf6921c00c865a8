# image-repeats-in-order-and-pays-twice: a disk image repeats two lost orders in turn, and pays the second twice

- **State:** open
- **Test:** `crates/provider/tests/together/keys.rs::a_disk_image_repeats_no_order_that_a_restarted_provider_has_relayed_and_its_mempool_has_lost`. `crates/wallet/tests/trading/repeats.rs::a_disk_image_that_repeats_two_unshown_orders_pays_each_once` is expected to fail
- **Found by:** a model that tried to break a fix

The first repeat takes a new deposit. That leaves other coins for the second, which then has none in common with its lost order.

It is a case of [disk-image-pays-bare-key-twice](disk-image-pays-bare-key-twice.md). Taking all coins by age cured it, and was undone with that fix.

**Fix.** Providers now list the orders that their mempools have lost, so each repeat spends its own order's coin, in any order.

**What remains.** The same as of that bug: no provider shows the orders.
