# held-block-hides-bare-keys-order: A bare key pays twice if its order is in a held block that is slow to come

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tried to break a fix

A disk image repeated a bare key whose payment was in the newest block. One provider dissented from that block and showed an empty mempool, and another took 19 s to give the block. The image paid again.

**Cause.** A round ended after 5 s if any list counted, and the dissenter's did.

**Fix.** A round does not end while most lists name a held block that the wallet has yet to read.
