# image-repeats-in-order-and-pays-twice: a disk image repeats two lost orders in turn, and pays the second twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`
- **Found by:** a model that tried to break a fix

The first repeat takes a new deposit. That leaves other coins for the second, which then has none in common with its lost order.

It is a case of [disk-image-pays-bare-key-twice](disk-image-pays-bare-key-twice.md). Taking all coins by age cured it, and was undone with that fix.

**Fix.** A wallet [refuses new bare keys](../no-bare-keys.md).
