# full-disk-skips-key-check: a restored wallet paid a keyed order again as its full disk got room

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the clients

A program repeated an order while it got `storage`. The first order was in the mempool, and the repeat that was under way when the disk got room was signed about one time in five.

A fault of the disk counted as a passed check of the key, on the guess that the order would meet the same fault. The check now passes only if the saved wallet has served that key, and otherwise gives the fault.
